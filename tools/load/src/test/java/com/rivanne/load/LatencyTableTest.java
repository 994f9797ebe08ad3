package com.rivanne.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatencyTableTest {
  private final LatencyTable table = new LatencyTable(2);

  @Test
  void shouldReportEachLatencyAtMostOnePercentTooHigh() {
    for (long latencyUs = 0;
        latencyUs <= LatencyHistogram.MAX_LATENCY_US;
        latencyUs += 1 + latencyUs / 37) {
      LatencyHistogram histogram = new LatencyHistogram();

      table.addCount(1, LatencyTable.getBucket(1000 * latencyUs));
      table.moveRow(1, histogram);

      assertThat(histogram.getCount()).isEqualTo(1);
      assertThat(histogram.getPercentileMs(100))
          .isBetween((double) latencyUs / 1e3, 1.01 * (double) latencyUs / 1e3);
    }
  }
}
