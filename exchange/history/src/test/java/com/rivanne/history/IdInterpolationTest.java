package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.ClientOrderId;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdInterpolationTest {
  private static final long POSITION_COUNT = 4096;

  @ParameterizedTest
  @ValueSource(strings = {"%d", "ORD-%012d", "ORD-%016x", "%010X-Z"})
  void shouldFindEvenlyRisingIdsInAFewProbes(String format) {
    LongFunction<ClientOrderId> ids =
        position -> ClientOrderId.of(String.format(Locale.ROOT, format, 5000 + 977 * position));

    assertThat(computeMeanProbeCount(ids)).isLessThan(3.5);
  }

  @Test
  void shouldBisectUnevenlyRisingIdsAfterAFewProbes() {
    LongFunction<ClientOrderId> ids =
        position -> ClientOrderId.of(position + 2 + (position > 4000 ? 1L << 60 : 0));

    assertThat(computeMeanProbeCount(ids)).isLessThanOrEqualTo(6 + 13);
  }

  private static double computeMeanProbeCount(LongFunction<ClientOrderId> ids) {
    return LongStream.range(0, POSITION_COUNT / 7)
        .map(index -> countProbes(ids, 7 * index))
        .average()
        .orElseThrow();
  }

  private static long countProbes(LongFunction<ClientOrderId> ids, long soughtPosition) {
    IdInterpolation probes = new IdInterpolation(ids.apply(soughtPosition));
    probes.addSample(-1, ids.apply(-1));
    probes.addSample(POSITION_COUNT, ids.apply(POSITION_COUNT));
    long probeCount = 0;
    long first = 0;
    for (long last = POSITION_COUNT - 1; first <= last; probeCount++) {
      long position = probes.selectProbe(first, last);
      assertThat(position).isBetween(first, last);
      probes.addSample(position, ids.apply(position));
      if (position < soughtPosition) {
        first = position + 1;
      } else {
        last = position - 1;
      }
    }
    return probeCount;
  }
}
