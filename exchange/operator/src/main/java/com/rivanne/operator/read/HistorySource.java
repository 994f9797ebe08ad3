package com.rivanne.operator.read;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.operator.OperatorException;
import com.rivanne.protocol.NetChange;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Where fills, nets and balances are read from: a running cluster or an archived day. */
public interface HistorySource {
  int getShardCount();

  /** Returns the shards that can hold fills of {@code selection}. */
  default IntStream selectShards(FillSelection selection) {
    return selection.instrumentId() == FillSelection.ANY
        ? IntStream.range(0, getShardCount())
        : IntStream.of(getInstruments().get(selection.instrumentId()).shard());
  }

  int getFirmCount();

  /** Returns the instruments, by ID. */
  List<InstrumentConfig> getInstruments();

  /** Completes once {@link #getInstruments} has all that {@code shard} has traded so far. */
  default CompletableFuture<?> confirmInstruments(int shard) {
    return CompletableFuture.completedFuture(null);
  }

  LedgerReader getLedger();

  ShardReader getShard(int shard);

  /** Returns the settled epochs that this source holds. */
  CompletableFuture<EpochRange> readSettledRange();

  /** Returns the settled epochs of {@code day}, unless the source knows no such day. */
  CompletableFuture<Optional<EpochRange>> readDayRange(int day);

  /** Returns the closing prices of a closed day, or fails if the source does not hold that day. */
  CompletableFuture<List<InstrumentClose>> readClosingPrices(int day);

  /** Returns {@code CASH} or the symbol of an instrument. */
  default String getAssetName(int asset) {
    if (asset >= getInstruments().size()) {
      throw new OperatorException(
          "instrument ID "
              + asset
              + " has no symbol; if this is an archive, run 'rivanne day repair'");
    }
    return asset == NetsReader.CASH ? NetChange.CASH_SYMBOL : getInstruments().get(asset).symbol();
  }
}
