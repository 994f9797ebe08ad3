package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.RequestDays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When the simulator lets a cancel get {@code trading_day_required} without an archiving. */
class LaterOrderRuleTest {
  private static final int FIRM = 1;
  private static final int SHARD = 0;
  private static final Request ORDER = createRequest(Action.NEW, "a", "");
  private static final Request CANCEL = createRequest(Action.CANCEL, "c", "a");

  private final RequestDays days = new RequestDays();

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true"})
  void shouldRequireAnOrderOfALaterDay(int orderDay, boolean expected) {
    days.allowIdReuse(FIRM, SHARD);
    days.addAttempt(ORDER, orderDay);
    days.addAttempt(createRequest(Action.NEW, "unrelated", ""), 4);

    assertThat(days.mayNameLaterOrder(CANCEL, SHARD, 2)).isEqualTo(expected);
  }

  @Test
  void shouldIgnoreALaterRetryOfAnAcceptedOrder() {
    days.allowIdReuse(FIRM, SHARD);
    days.addAttempt(ORDER, 1);
    days.addAttempt(ORDER, 2);
    days.addResult(ORDER, Reason.NONE, 1, 0);

    assertThat(days.mayNameLaterOrder(CANCEL, SHARD, 1)).isFalse();
  }

  @Test
  void shouldIgnoreACancelUnderTheOriginalId() {
    days.allowIdReuse(FIRM, SHARD);
    days.addAttempt(createRequest(Action.CANCEL, "a", "other"), 2);

    assertThat(days.mayNameLaterOrder(CANCEL, SHARD, 1)).isFalse();
  }

  @Test
  void shouldRequireAFirmThatMayReuseIdsOnTheShard() {
    days.allowIdReuse(FIRM + 1, SHARD);
    days.allowIdReuse(FIRM, SHARD + 1);
    days.addAttempt(ORDER, 2);

    assertThat(days.mayNameLaterOrder(CANCEL, SHARD, 1)).isFalse();
  }

  private static Request createRequest(Action action, String id, String originalId) {
    return new Request(
        new Request.Key(FIRM, 0, id),
        action,
        originalId,
        Side.BUY,
        TimeInForce.DAY,
        false,
        SelfTradePrevention.NONE,
        100,
        1);
  }
}
