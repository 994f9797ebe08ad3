package com.rivanne.history.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WordPackerTest {
  private final WordPacker packer = new WordPacker();

  @Property(seed = "1", tries = 3000)
  void shouldReturnAnyWords(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    long base = random.nextBoolean() ? 0 : random.nextLong();
    long commonMask = Long.rotateLeft(-1L >>> random.nextInt(64), random.nextInt(64));
    long rareMask = random.nextBoolean() ? -1 : random.nextLong() >>> random.nextInt(64);
    int outlierPeriod = random.nextInt(1, 100);
    long[] words = new long[random.nextInt(1 << random.nextInt(12))];
    Arrays.setAll(
        words,
        _ ->
            base
                ^ (random.nextLong()
                    & (random.nextInt(outlierPeriod) > 0 ? commonMask : rareMask)));

    packAndVerify(words);
  }

  @Test
  void shouldStoreOnlyTheBitsThatVary() {
    long[] words =
        LongStream.range(0, 800)
            .map(index -> (77 << 20) | ((index % 7) << 40) | (index % 3))
            .toArray();

    assertThat(packAndVerify(words)).isBetween(500, 520);
  }

  @Test
  void shouldNotWidenAColumnForAFewOutliers() {
    long[] words =
        LongStream.range(0, 800).map(index -> index % 100 == 7 ? 1L << 50 : index % 13).toArray();

    assertThat(packAndVerify(words)).isBetween(400, 440);
  }

  /** Returns the length of the packed column. */
  private int packAndVerify(long[] words) {
    ByteWriter bytes = new ByteWriter();
    bytes.writeLong(-1);
    packer.packWords(
        Arrays.copyOf(words, words.length + WordPacker.PADDING_COUNT), words.length, bytes);
    ByteReader source = new ByteReader(bytes.toByteArray());
    source.readLong();
    WordReader reader = new WordReader();

    reader.readColumn(source);

    assertThat(source.hasRemaining()).isFalse();
    assertThat(LongStream.generate(reader::readWord).limit(reader.getCount()).toArray())
        .isEqualTo(words);
    return bytes.getLength() - Long.BYTES;
  }
}
