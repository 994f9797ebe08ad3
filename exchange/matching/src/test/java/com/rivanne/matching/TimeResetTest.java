package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The entries that set a shard's time back, and the time below which no leader proposes one. */
class TimeResetTest {
  private static final long DAY_US = TimeUnit.DAYS.toMicros(1);

  private final TestShard shard = new TestShard();

  @Test
  void shouldKeepTheTimeOfTheLastEventInASnapshot() {
    submitOrderAt(2 * DAY_US);
    sealAt(3 * DAY_US);

    shard.restartFromSnapshot();

    assertThat(shard.getState().getLastUsedTimeUs()).isEqualTo(2 * DAY_US);
  }

  @Test
  void shouldResetATimeThatNoEventHas() {
    submitOrderAt(DAY_US);
    sealAt(3 * DAY_US);

    shard.applyEntry(ShardEntries.encodeResetUnusedTime(2 * DAY_US, shard.getState()));

    assertThat(shard.getState().getHistory().getTimeUs()).isEqualTo(2 * DAY_US);
  }

  @Test
  void shouldIgnoreAResetThatAnEventHasOvertaken() {
    sealAt(3 * DAY_US);
    byte[] reset = ShardEntries.encodeResetUnusedTime(DAY_US, shard.getState());
    submitOrderAt(DAY_US);

    shard.applyEntry(reset);

    assertThat(shard.getState().getHistory().getTimeUs()).isEqualTo(3 * DAY_US);
  }

  @Test
  void shouldLowerTheTimeOfTheLastEventWithAForcedReset() {
    submitOrderAt(2 * DAY_US);

    shard.applyEntry(ShardEntries.encodeResetTime(DAY_US));

    assertThat(shard.getState().getLastUsedTimeUs()).isEqualTo(DAY_US);
  }

  @Test
  void shouldReplayAConfirmedTimeOfAnEarlierBuild() {
    byte[] entry = ShardEntries.addTime(ShardEntries.encodeSealEpoch(1, 0), DAY_US);
    entry[0] = (byte) ShardEntries.Type.CONFIRMED_TIME.ordinal();

    shard.applyEntry(entry);

    assertThat(shard.getState().getHistory().getTimeUs()).isEqualTo(DAY_US);
  }

  private void sealAt(long timeUs) {
    shard.applyEntry(ShardEntries.addTime(ShardEntries.encodeSealEpoch(1, 0), timeUs));
  }

  private void submitOrderAt(long timeUs) {
    var records = shard.encodeRecords(List.of(createBuy("order", 1, 100)));
    shard.applyEntry(ShardEntries.addTime(ShardEntries.encodeRequests(records, 0, false), timeUs));
  }
}
