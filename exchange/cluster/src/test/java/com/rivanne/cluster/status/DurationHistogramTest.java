package com.rivanne.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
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

  @Test
  void shouldKeepHopsApartWhenActivitiesAreAddedAndEncoded() {
    var loopActivity = new Activity(0);
    for (Hop hop : Hop.values()) {
      loopActivity.recordHop(hop, 1000, hop.ordinal() + 1);
    }
    var total = new Activity(1);
    total.addActivity(loopActivity);
    total.addActivity(loopActivity);
    var writer = new ByteWriter();
    total.writeTo(writer);

    Activity decoded = Activity.readFrom(new ByteReader(writer.toByteArray()));

    for (Hop hop : Hop.values()) {
      assertThat(decoded.getHop(hop).getCounts()).startsWith(2L * (hop.ordinal() + 1), 0);
    }
  }
}
