package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.Ping;
import org.junit.jupiter.api.Test;

class SaturationMeterTest {
  @Test
  void shouldReportOnlyALeaderThatAloneFillsTheLastSample() {
    var meter = new SaturationMeter(1000);

    meter.startSample(1100);
    meter.addApplyTime(3, 75);
    meter.addApplyTime(4, 5);

    assertThat(meter.getSaturatedShard()).isEqualTo(3);

    meter.startSample(1300);
    meter.addApplyTime(3, 75);
    meter.addApplyTime(4, 90);

    assertThat(meter.getSaturatedShard()).isEqualTo(Ping.NO_SHARD);
  }
}
