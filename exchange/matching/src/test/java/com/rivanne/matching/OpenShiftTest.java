package com.rivanne.matching;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OpenShiftTest {
  @Test
  void shouldKeepOnlyTheOpenDaysShiftInASnapshot() {
    TestShard shard = new TestShard();
    shard.applyEntry(ShardEntries.encodeSetOpenShift(1, -5));
    shard.applyEntry(ShardEntries.encodeSetOpenShift(2, 7));

    shard.restartFromSnapshot();

    assertThat(shard.getState().getDays().getOpenShiftUs()).isEqualTo(-5);
  }
}
