package com.rivanne.history.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ColumnPackerTest {
  @Property(seed = "1", tries = 3000)
  void shouldReturnAnyValues(@ForAll long seed) {
    packAndVerify(generateValues(seed));
  }

  /** Replicas compare their stored bytes, so the choice of widths is part of the format. */
  @Test
  void shouldKeepTheBytesOfVersion2() {
    ColumnPacker packer = new ColumnPacker();
    ByteWriter bytes = new ByteWriter();
    for (int seed = 0; seed < 10_000; seed++) {
      packer.packColumn(createColumn(generateValues(seed)), bytes);
    }

    CRC32C checksum = new CRC32C();
    checksum.update(bytes.toByteArray());
    assertThat(checksum.getValue()).isEqualTo(1_929_703_722L);
  }

  @Test
  void shouldReturnTheExtremeValues() {
    packAndVerify(new long[] {Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, Long.MIN_VALUE + 100});
  }

  @Test
  void shouldNotWidenAColumnForAFewOutliers() {
    long[] values =
        LongStream.range(0, 800).map(index -> index % 100 == 7 ? 1L << 50 : index % 16).toArray();

    assertThat(packAndVerify(values)).isBetween(400, 440);
  }

  @Test
  void shouldNotDivideAColumnWithOneOddLot() {
    for (long oddLot = 1; oddLot < 100; oddLot++) {
      packAndVerify(new long[] {0, oddLot, 100});
      packAndVerify(new long[] {0, Long.MAX_VALUE - 7 - oddLot, Long.MAX_VALUE - 7});
    }
  }

  @Test
  void shouldStoreRoundLotsDivided() {
    long[] values = LongStream.range(0, 800).map(index -> 100 + 100 * (index % 8)).toArray();

    assertThat(packAndVerify(values)).isBetween(300, 310);
  }

  private static long[] generateValues(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    long base = random.nextLong() >> random.nextInt(64);
    long factor = random.nextBoolean() ? 1 : 100;
    int[] shifts = random.ints(3, 0, 64).toArray();
    int outlierPeriod = random.nextInt(1, 50);
    long[] values = new long[random.nextInt(1 << random.nextInt(12))];
    for (int index = 0; index < values.length; index++) {
      int shift = shifts[random.nextInt(outlierPeriod) > 0 ? 0 : random.nextInt(1, 3)];
      values[index] = base + factor * (random.nextLong() >>> shift);
    }
    return values;
  }

  private static ColumnWriter createColumn(long[] values) {
    ColumnWriter column = new ColumnWriter();
    LongStream.of(values).forEach(column::addValue);
    return column;
  }

  /** Returns the length of the packed column. */
  private static int packAndVerify(long[] values) {
    ByteWriter bytes = new ByteWriter();
    bytes.writeLong(-1);
    new ColumnPacker().packColumn(createColumn(values), bytes);
    ByteReader source = new ByteReader(bytes.toByteArray());
    source.readLong();

    ColumnReader reader = new ColumnReader(source);

    assertThat(source.hasRemaining()).isFalse();
    assertThat(LongStream.generate(reader::readValue).limit(values.length).toArray())
        .isEqualTo(values);
    assertThat(reader.hasValue()).isFalse();
    return bytes.getLength() - Long.BYTES;
  }
}
