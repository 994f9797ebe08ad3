package com.rivanne.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.codec.ByteWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
  @Property(seed = "1")
  void shouldReadEveryCode(
      @ForAll List<@LongRange(min = 0) Long> values,
      @ForAll @IntRange(max = PackedRows.MAX_ORDER) int order) {
    GolombWriter writer = new GolombWriter();
    values.forEach(value -> writer.writeCode(value, order));

    GolombReader reader = new GolombReader(writer.drainBytes());

    values.forEach(value -> assertThat(reader.readCode(order)).isEqualTo(value));
  }

  @Test
  void shouldUnpackToTheBytesThatEarlierVersionsHashed() {
    TestVenue venue = new TestVenue(1);
    venue.addFill(1, 7, 300, 100, 5);
    venue.addFill(4, 7, 300, 3, 200);
    venue.addFill(0, 300, 7, 1, 1);
    ByteWriter expectedRows = new ByteWriter();
    writeGroup(expectedRows, 7, 1);
    writeGroup(expectedRows, 300, -1);

    assertThat(PackedRows.unpackRows(closeInOneChunk(venue))).isEqualTo(expectedRows.toByteArray());
  }

  @Test
  void shouldPackInstrumentsWithAnyPlacement() {
    ShardEpochs shard = new ShardEpochs();
    for (int instrumentId = 0; instrumentId < 100; instrumentId++) {
      shard.addFill(instrumentId, 1, 2, 100, 1 + instrumentId);
    }
    shard.sealEpochs(1, 0);
    EpochAccumulator accumulator = new EpochAccumulator();
    accumulator.addDelta(5, new DeltaNetter().computeNets(shard.findDelta(1)));

    byte[] rows = PackedRows.unpackRows(accumulator.buildChunks(1 << 20, 7).getFirst());

    assertThat(rows)
        .isEqualTo(PackedRows.unpackRows(accumulator.buildChunks(1 << 20, 1).getFirst()));
    assertThat(collectRows(rows)).hasSize(202);
  }

  @Test
  void shouldTakeAboutHalfTheBytesOfUnpackedRows() {
    TestVenue venue = new TestVenue(1);
    SplittableRandom random = new SplittableRandom(1);
    for (int fill = 0; fill < 20_000; fill++) {
      venue.addFill(
          random.nextInt(2400),
          random.nextInt(1, 3000),
          random.nextInt(1, 3000),
          100L * random.nextInt(9000, 11_000),
          random.nextInt(1, 500));
    }

    byte[] chunk = closeInOneChunk(venue);

    assertThat(chunk.length).isLessThan(PackedRows.unpackRows(chunk).length * 2 / 3);
  }

  @Property(seed = "1", tries = 100)
  void shouldUnpackOnlyTheRequestedFirms(
      @ForAll long seed,
      @ForAll @IntRange(max = 60) int firstFirm,
      @ForAll @IntRange(max = 60) int lastFirm) {
    TestVenue venue = new TestVenue(seed);
    venue.addRandomFills(50, 50, 20);
    Map<TestVenue.RowKey, BigInteger> expected = venue.getExpectedNets();
    expected.keySet().removeIf(key -> key.firm() < firstFirm || key.firm() > lastFirm);

    byte[] rows = PackedRows.unpackRows(closeInOneChunk(venue), firstFirm, lastFirm);

    assertThat(collectRows(rows)).isEqualTo(expected);
  }

  @Property(seed = "1")
  void shouldSettleNoOtherRowsAfterABitFlips(@ForAll @IntRange(max = 1 << 20) int bitIndex) {
    TestVenue venue = new TestVenue(1);
    venue.addRandomFills(10, 10, 10);
    List<LedgerEntry> entries = venue.closeEpoch(1 << 20);
    byte[] chunk = ((LedgerEntry.Chunk) entries.getFirst()).rows();
    List<SettledEpoch> epochs = new ArrayList<>();
    Ledger ledger = new Ledger(epochs::add);

    chunk[bitIndex / Byte.SIZE % chunk.length] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    entries.forEach(entry -> ledger.applyEntry(1, entry));

    assertThat(epochs)
        .allMatch(epoch -> collectRows(epoch.chunks().getFirst()).equals(venue.getExpectedNets()));
  }

  /** Instruments 0 and 4 are on shard 0, so they precede instrument 1. */
  private static void writeGroup(ByteWriter rows, int firm, long sign) {
    ByteWriter positions = new ByteWriter();
    for (int[] position : new int[][] {{0, -1}, {4, 200}, {1, 5}}) {
      long change = sign * position[1];
      NetsWriter.writePosition(positions, position[0], change >> 63, change);
    }
    long cash = sign * -1099;
    NetsWriter.writeGroupHeader(rows, firm, cash >> 63, cash, positions.getLength());
    rows.writeBytes(positions);
  }

  private static byte[] closeInOneChunk(TestVenue venue) {
    return ((LedgerEntry.Chunk) venue.closeEpoch(1 << 20).getFirst()).rows();
  }

  private static Map<TestVenue.RowKey, BigInteger> collectRows(byte[] rows) {
    Map<TestVenue.RowKey, BigInteger> nets = new HashMap<>();
    TestVenue.collectRows(1, rows, nets);
    return nets;
  }
}
