package com.rivanne.replicationapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DurationHistogramTest {
  @Test
  void shouldCountBoundInItsBucketAndNextMicrosecondInTheNext() {
    long[] boundsUs = DurationHistogram.getBoundsUs();
    for (int bucket = 0; bucket < boundsUs.length; bucket++) {
      var histogram = new DurationHistogram();
      histogram.recordDuration(boundsUs[bucket] * 1000, 2);
      histogram.recordDuration((boundsUs[bucket] + 1) * 1000, 3);

      assertThat(Arrays.copyOfRange(histogram.getCounts(), bucket, bucket + 2))
          .containsExactly(2, 3);
      assertThat(histogram.getSumUs()).isEqualTo(5 * boundsUs[bucket] + 3);
    }
  }

  @Test
  void shouldCountExtremeDurationsInTheOuterBuckets() {
    var histogram = new DurationHistogram();
    histogram.recordDuration(0, 1);
    histogram.recordDuration(Long.MAX_VALUE, 2);

    assertThat(histogram.getCounts()).startsWith(1, 0).endsWith(0, 2);
  }
}
