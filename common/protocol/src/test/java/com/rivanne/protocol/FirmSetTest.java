package com.rivanne.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class FirmSetTest {
  private static final int MAX_FIRM = 20;

  @Provide
  Arbitrary<Set<Integer>> generateFirms() {
    return Arbitraries.integers().between(1, MAX_FIRM).set().ofMaxSize(15);
  }

  @Property(seed = "4", tries = 500)
  void shouldBehaveLikeASet(
      @ForAll("generateFirms") Set<Integer> left, @ForAll("generateFirms") Set<Integer> right) {
    Set<Integer> expectedUnion = new TreeSet<>(left);
    expectedUnion.addAll(right);

    FirmSet union = toFirmSet(left).union(toFirmSet(right));

    assertThat(union.streamFirms()).containsExactlyElementsOf(expectedUnion);
    assertThat(union.getFirmCount()).isEqualTo(expectedUnion.size());
    assertThat(toFirmSet(left).containsAll(toFirmSet(right))).isEqualTo(left.containsAll(right));
    for (int firm = 0; firm <= MAX_FIRM + 1; firm++) {
      assertThat(union.contains(firm)).isEqualTo(expectedUnion.contains(firm));
    }
  }

  @Property(seed = "5", tries = 200)
  void shouldDecodeWhatItEncodes(@ForAll("generateFirms") Set<Integer> firms) {
    ByteWriter writer = new ByteWriter();
    toFirmSet(firms).writeTo(writer);

    assertThat(FirmSet.readFrom(new ByteReader(writer.toByteArray()))).isEqualTo(toFirmSet(firms));
  }

  private static FirmSet toFirmSet(Set<Integer> firms) {
    return FirmSet.of(firms.stream().mapToInt(Integer::intValue).toArray());
  }
}
