package com.rivanne.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The replicated time below which no leader sets a shard's time back by itself. */
class ConfirmedTimeTest {
  private static final long DAY_US = TimeUnit.DAYS.toMicros(1);

  private final TestShard shard = new TestShard();

  @Test
  void shouldKeepTheLatestConfirmedTimeInASnapshot() {
    shard.applyEntry(ShardEntries.addConfirmedTime(ShardEntries.encodeSealEpoch(1, 0), 2 * DAY_US));
    shard.applyEntry(ShardEntries.addConfirmedTime(ShardEntries.encodeSealEpoch(2, 0), DAY_US));
    shard.applyEntry(ShardEntries.addTime(ShardEntries.encodeSealEpoch(3, 0), 3 * DAY_US));

    shard.restartFromSnapshot();

    assertThat(shard.getState().getConfirmedTimeUs()).isEqualTo(2 * DAY_US);
  }

  @Test
  void shouldLowerTheConfirmedTimeWithAReset() {
    shard.applyEntry(ShardEntries.addConfirmedTime(ShardEntries.encodeSealEpoch(1, 0), 2 * DAY_US));

    shard.applyEntry(ShardEntries.encodeResetTime(DAY_US));

    assertThat(shard.getState().getConfirmedTimeUs()).isEqualTo(DAY_US);
  }
}
