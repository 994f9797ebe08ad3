package com.rivanne.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.Limits;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Shards that trade on demand, with the nets that {@link BigInteger} arithmetic expects. */
final class TestVenue {
  static final int SHARD_COUNT = 4;

  private final List<ShardEpochs> shards = new ArrayList<>();
  private final List<SealHistory> histories = new ArrayList<>();
  private final Map<RowKey, BigInteger> expectedNets = new HashMap<>();
  private final DeltaNetter netter = new DeltaNetter();
  private final SplittableRandom random;
  private long closedEpoch;

  record RowKey(long epoch, int firm, int asset) {}

  TestVenue(long seed) {
    random = new SplittableRandom(seed);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      shards.add(new ShardEpochs());
      histories.add(new SealHistory(0, FillTotals.NONE));
    }
  }

  /** Adds decoded rows to {@code nets}, which must not have any of them yet. */
  static void collectRows(long epoch, byte[] rows, Map<RowKey, BigInteger> nets) {
    NetsReader reader = new NetsReader().wrap(rows);
    while (reader.nextFirm()) {
      while (reader.nextRow()) {
        RowKey key = new RowKey(epoch, reader.getFirm(), reader.getAsset());
        assertThat(nets.put(key, reader.getChange())).isNull();
      }
    }
  }

  Map<RowKey, BigInteger> getExpectedNets() {
    return new HashMap<>(expectedNets);
  }

  void addFill(int instrumentId, int buyFirm, int sellFirm, long price, long quantity) {
    shards
        .get(instrumentId % SHARD_COUNT)
        .addFill(instrumentId, buyFirm, sellFirm, price, quantity);
    addExpectedChange(buyFirm, instrumentId, quantity);
    addExpectedChange(sellFirm, instrumentId, -quantity);
    addExpectedChange(buyFirm, NetsReader.CASH, -price * quantity);
    addExpectedChange(sellFirm, NetsReader.CASH, price * quantity);
  }

  void addRandomFills(int fillCount, int firmCount, int instrumentCount) {
    for (int fill = 0; fill < fillCount; fill++) {
      long price = drawMagnitude(Limits.MAX_PRICE);
      addFill(
          random.nextInt(instrumentCount),
          1 + random.nextInt(firmCount),
          1 + random.nextInt(firmCount),
          price,
          drawMagnitude(Math.min(Limits.MAX_QUANTITY, Limits.MAX_NOTIONAL / price)));
    }
  }

  /** Seals the open epoch and nets it, adding the shards' deltas in random order. */
  List<LedgerEntry> closeEpoch(int chunkBytes) {
    long epoch = ++closedEpoch;
    List<FillRange> ranges = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      shards.get(shard).sealEpochs(epoch, epoch - 1);
      SealHistory report = shards.get(shard).getHistoryFrom(epoch - 1);
      ranges.addAll(histories.get(shard).mergeReport(shard, report).values());
    }
    List<FillRange> arrivals = new ArrayList<>(ranges);
    Collections.shuffle(arrivals, random);
    EpochAccumulator accumulator = new EpochAccumulator();
    for (FillRange range : arrivals) {
      ShardDelta delta = shards.get(range.shard()).findDelta(epoch);
      accumulator.addDelta(range.shard(), netter.computeNets(delta));
    }
    List<LedgerEntry> entries = new ArrayList<>();
    for (byte[] rows : accumulator.buildChunks(chunkBytes, SHARD_COUNT)) {
      entries.add(new LedgerEntry.Chunk(epoch, rows));
    }
    entries.add(new LedgerEntry.Close(epoch - 1, epoch, entries.size(), ranges));
    entries.replaceAll(entry -> LedgerEntry.readFrom(new ByteReader(entry.toPayload())));
    return entries;
  }

  /** Draws from 1 to {@code max}, with every encoded length about equally likely. */
  private long drawMagnitude(long max) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(max);
    return 1 + (random.nextLong(max) >> random.nextInt(bitCount));
  }

  private void addExpectedChange(int firm, int asset, long change) {
    RowKey key = new RowKey(closedEpoch + 1, firm, asset);
    expectedNets.merge(key, BigInteger.valueOf(change), BigInteger::add);
    expectedNets.remove(key, BigInteger.ZERO);
  }
}
