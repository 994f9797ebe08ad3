package com.rivanne.verification.check;

import static com.rivanne.verification.check.RecordBuilder.START_TIME;
import static com.rivanne.verification.check.RecordBuilder.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.OrderQuery;
import com.rivanne.client.Request;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Side;
import com.rivanne.verification.event.Event;
import org.junit.jupiter.api.Test;

class TimeCheckTest {
  private static final Request SELL = createOrder(1, Side.SELL, 10);

  private final RecordBuilder record = new RecordBuilder();

  @Test
  void shouldDetectFallingTime() {
    record.acceptOrder(SELL);
    record.reportTime = START_TIME.minusMillis(1);
    record.acceptOrder(createOrder(2, Side.SELL, 10));
    assertTimesViolated();
  }

  @Test
  void shouldDetectReportWithoutTime() {
    record.reportTime = null;
    record.acceptOrder(SELL);
    assertTimesViolated();
  }

  @Test
  void shouldDetectQueryWithAnotherTimeThanTheAcceptance() {
    record.acceptOrder(SELL);
    record.queryOrders(
        OrderQuery.ofClientOrderId(1, SELL.clientOrderId()),
        RecordBuilder.createState(SELL, 1, START_TIME.plusMillis(1), CancelCause.NONE));
    assertTimesViolated();
  }

  private void assertTimesViolated() {
    record.addEvent(Event.Finished::new);
    assertThat(Checker.checkRecord(record.events).findViolatedPromises())
        .containsExactly(Promise.TIMES);
  }
}
