package com.rivanne.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.SendingTime;
import quickfix.field.TransactTime;

class InitiatorClockTest {
  private final InitiatorClock clock = new InitiatorClock();

  @Test
  void shouldNotTakeDelayedRequestForNewer() throws FieldNotFound {
    clock.addMessage(createRequest("10:00:00.000", "10:00:00.000"), TimeUnit.SECONDS.toNanos(100));

    long timeUs =
        clock.computeCreationTimeUs(
            createRequest("10:00:01.000", "10:00:02.000"), TimeUnit.SECONDS.toNanos(130));

    assertThat(timeUs).isBetween(101_000_000L, 101_010_000L);
  }

  @Test
  void shouldTakeEarliestTimeThatWholeSecondsAllow() throws FieldNotFound {
    long timeUs =
        clock.computeCreationTimeUs(
            createRequest("10:00:01", "10:00:02"), TimeUnit.SECONDS.toNanos(100));

    assertThat(timeUs).isEqualTo(98_000_000L);
  }

  private static Message createRequest(String transactTime, String sendingTime) {
    Message request = new Message();
    request.setString(TransactTime.FIELD, "20270108-" + transactTime);
    request.getHeader().setString(SendingTime.FIELD, "20270108-" + sendingTime);
    return request;
  }
}
