package com.rivanne.audit;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.Prices;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Recomputes epochs from fills and compares them with the ledger, row by row. Thread-safe. */
final class EpochComparison {
  private static final String NO_FILLS = "no fills";

  private final List<InstrumentConfig> instruments;
  private final AuditResults results;

  EpochComparison(List<InstrumentConfig> instruments, AuditResults results) {
    this.instruments = instruments;
    this.results = results;
  }

  void compareEpochs(List<LedgerEpoch> epochs, List<List<EpochFills>> fillsByShard) {
    Map<Long, List<EpochFills>> fillsByEpoch =
        fillsByShard.stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(EpochFills::getEpoch));
    for (LedgerEpoch epoch : epochs) {
      List<EpochFills> fills = fillsByEpoch.getOrDefault(epoch.epoch(), List.of());
      compareFillRanges(epoch, fills);
      compareRows(epoch, fills);
    }
  }

  // Rows alone would miss a dropped or repeated fill between a firm and itself.
  private void compareFillRanges(LedgerEpoch epoch, List<EpochFills> fills) {
    Map<Integer, NumberRange> actualRanges = new TreeMap<>();
    fills.forEach(
        part ->
            actualRanges.put(
                part.getShard(), new NumberRange(part.getFirstFillNumber(), part.getFillCount())));
    for (FillRange range : epoch.summary().fillRanges()) {
      compareRange(
          epoch,
          range.shard(),
          new NumberRange(range.firstFillNumber(), range.fillCount()),
          actualRanges.remove(range.shard()));
    }
    actualRanges.forEach((shard, actual) -> compareRange(epoch, shard, null, actual));
  }

  private void compareRange(
      LedgerEpoch epoch, int shard, @Nullable NumberRange settled, @Nullable NumberRange actual) {
    if (!Objects.equals(settled, actual)) {
      results.addDifference(
          "epoch %d, shard %d: the ledger settled %s, but the shard has %s"
              .formatted(
                  epoch.epoch(),
                  shard,
                  Objects.toString(settled, NO_FILLS),
                  Objects.toString(actual, NO_FILLS)));
    }
  }

  private void compareRows(LedgerEpoch epoch, List<EpochFills> fills) {
    int fillCount = fills.stream().mapToInt(EpochFills::getFillCount).sum();
    Changes changes = new Changes(2 * fillCount);
    fills.forEach(part -> part.applyTo(changes));
    long rowCount = 0;
    NetsReader rows = new NetsReader();
    for (byte[] chunk : epoch.rowChunks()) {
      rows.wrap(chunk);
      while (rows.nextFirm()) {
        while (rows.nextRow()) {
          compareRow(
              epoch, Changes.createKey(rows.getFirm(), rows.getAsset()), rows.getChange(), changes);
          rowCount++;
        }
      }
    }
    changes.getKeys().forEach(key -> compareRow(epoch, key, BigInteger.ZERO, changes));
    results.countEpoch(fillCount, rowCount);
  }

  private void compareRow(LedgerEpoch epoch, long key, BigInteger settled, Changes changes) {
    BigInteger recomputed = changes.removeSum(key);
    if (!recomputed.equals(settled)) {
      int asset = Changes.getAsset(key);
      results.addDifference(
          "epoch %d, firm %d, %s: the ledger has %s, but the fills give %s"
              .formatted(
                  epoch.epoch(),
                  Changes.getFirm(key),
                  getAssetName(asset),
                  formatChange(asset, settled),
                  formatChange(asset, recomputed)));
    }
  }

  private String getAssetName(int asset) {
    if (asset == NetsReader.CASH) {
      return NetChange.CASH_SYMBOL;
    }
    return asset < instruments.size()
        ? instruments.get(asset).symbol()
        : "unknown instrument " + asset;
  }

  private static String formatChange(int asset, BigInteger change) {
    return asset == NetsReader.CASH ? Prices.formatUnits(change) : change.toString();
  }

  private record NumberRange(long first, int count) {
    @Override
    public String toString() {
      return "fills " + first + " to " + (first + count - 1);
    }
  }
}
