package com.rivanne.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.protocol.Limits;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class NettingTest {
  @Property(seed = "1", tries = 200)
  void shouldNetRandomFillsLikeBigIntegerSums(
      @ForAll long seed,
      @ForAll @IntRange(max = 1000) int fillCount,
      @ForAll @IntRange(min = 1, max = 100_000) int firmCount,
      @ForAll @IntRange(min = 1, max = 65_534) int instrumentCount,
      @ForAll @IntRange(min = 1, max = 4096) int chunkBytes) {
    TestVenue venue = new TestVenue(seed);
    venue.addRandomFills(fillCount, firmCount, instrumentCount);

    assertThat(settleEpoch(venue, chunkBytes)).isEqualTo(venue.getExpectedNets());
  }

  @Test
  void shouldSumCashBeyond64Bits() {
    TestVenue venue = new TestVenue(1);
    for (int fill = 0; fill < 20_000; fill++) {
      venue.addFill(fill % 8, 1, 2, Limits.MAX_NOTIONAL / Limits.MAX_QUANTITY, Limits.MAX_QUANTITY);
    }

    assertThat(settleEpoch(venue, 1024))
        .isEqualTo(venue.getExpectedNets())
        .containsEntry(
            new TestVenue.RowKey(1, 2, NetsReader.CASH), new BigInteger("200000000000000000000"));
  }

  @Test
  void shouldSumPositionsBeyond64Bits() {
    ShardEpochs epochs = new ShardEpochs();
    for (int fill = 0; fill < 10_000_000; fill++) {
      epochs.addFill(0, 1, 2, 1, Limits.MAX_QUANTITY);
    }
    epochs.sealEpochs(1, 0);
    EpochAccumulator accumulator = new EpochAccumulator();
    accumulator.addDelta(0, new DeltaNetter().computeNets(epochs.findDelta(1)));
    Map<TestVenue.RowKey, BigInteger> nets = new HashMap<>();

    accumulator
        .buildChunks(1024, 1)
        .forEach(chunk -> TestVenue.collectRows(1, PackedRows.unpackRows(chunk), nets));

    assertThat(nets)
        .hasSize(4)
        .containsEntry(new TestVenue.RowKey(1, 1, 0), BigInteger.TEN.pow(19));
  }

  @Test
  void shouldOmitSplitSumsThatCancelOut() {
    TestVenue venue = new TestVenue(1);
    for (int fill = 0; fill < 1000; fill++) {
      venue.addFill(0, fill < 500 ? 1 : 2, fill < 500 ? 2 : 1, 10_000, Limits.MAX_QUANTITY);
    }

    assertThat(settleEpoch(venue, 1024)).isEmpty();
  }

  @Test
  void shouldOmitChangesThatCancelOut() {
    TestVenue venue = new TestVenue(1);
    venue.addFill(0, 1, 2, 100, 5);
    venue.addFill(0, 2, 1, 100, 5);
    venue.addFill(1, 3, 3, 100, 5);

    assertThat(settleEpoch(venue, 1024)).isEmpty();
  }

  @Test
  void shouldKeepPositionsWhenCashCancelsAcrossShards() {
    TestVenue venue = new TestVenue(1);
    venue.addFill(0, 1, 2, 100, 5);
    venue.addFill(1, 2, 1, 50, 10);

    assertThat(settleEpoch(venue, 1024)).hasSize(4).isEqualTo(venue.getExpectedNets());
  }

  @Test
  void shouldBoundChunks() {
    TestVenue venue = new TestVenue(1);
    venue.addRandomFills(2000, 2000, 10);

    assertThat(venue.closeEpoch(512))
        .filteredOn(LedgerEntry.Chunk.class::isInstance)
        .hasSizeGreaterThan(10)
        .allMatch(entry -> countRows((LedgerEntry.Chunk) entry) <= 512 / 4);
  }

  @Test
  void shouldNotExportFillsThatDifferFromTheirDigest() {
    ShardEpochs epochs = new ShardEpochs();
    epochs.addFill(0, 1, 2, 100, 5);
    epochs.sealEpochs(1, 0);
    ShardDelta delta = epochs.findDelta(1);
    FillWords.setFill(delta.fills(), 0, 1, 1, 2, 100, 5);

    assertThatThrownBy(() -> new DeltaNetter().computeNets(delta))
        .isInstanceOf(DivergenceException.class)
        .hasMessageContaining("this replica's fills of epoch 1");
  }

  /** The netter clears its table of firms only after millions of rows. */
  @Test
  void shouldNetAlikeAfterAnyNumberOfEarlierDeltas() {
    ShardEpochs epochs = new ShardEpochs();
    SplittableRandom random = new SplittableRandom(1);
    for (int fill = 0; fill < 50_000; fill++) {
      epochs.addFill(
          random.nextInt(10), random.nextInt(1, 40_000), random.nextInt(1, 40_000), 100, 5);
    }
    epochs.sealEpochs(1, 0);
    DeltaNetter netter = new DeltaNetter();
    byte[] expectedNets = netter.computeNets(epochs.findDelta(1));

    for (int count = 0; count < 80; count++) {
      assertThat(netter.computeNets(epochs.findDelta(1))).isEqualTo(expectedNets);
    }
  }

  @Test
  void shouldRefuseSecondDeltaOfOneShard() {
    EpochAccumulator accumulator = new EpochAccumulator();
    byte[] nets =
        new DeltaNetter().computeNets(new ShardDelta(1, 0, 0, FillTotals.NONE, new long[0]));
    accumulator.addDelta(3, nets);

    assertThatThrownBy(() -> accumulator.addDelta(3, nets))
        .hasMessage("the delta of shard 3 was already added");
  }

  private static int countRows(LedgerEntry.Chunk chunk) {
    Map<TestVenue.RowKey, BigInteger> nets = new HashMap<>();
    TestVenue.collectRows(1, PackedRows.unpackRows(chunk.rows()), nets);
    return nets.size();
  }

  private static Map<TestVenue.RowKey, BigInteger> settleEpoch(TestVenue venue, int chunkBytes) {
    Map<TestVenue.RowKey, BigInteger> nets = new HashMap<>();
    Ledger ledger =
        new Ledger(epoch -> epoch.chunks().forEach(rows -> TestVenue.collectRows(1, rows, nets)));
    venue.closeEpoch(chunkBytes).forEach(entry -> assertThat(ledger.applyEntry(1, entry)).isNull());
    assertThat(ledger.getSettledEpoch()).isEqualTo(1);
    return nets;
  }
}
