package com.rivanne.verification.check;

import static com.rivanne.verification.check.RecordBuilder.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.Request;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.verification.event.Event;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressCheckTest {
  private static final Request PENDING = createOrder(1, Side.SELL, 10);

  private final RecordBuilder record = new RecordBuilder();

  @ParameterizedTest
  @CsvSource({
    "TIMEOUT, 2, 16, true",
    "SETTLEMENT_LAG, 2, 16, true",
    "TIMEOUT, 2, 14, false",
    "SETTLEMENT_LAG, 32, 1, false"
  })
  void shouldDetectRetriedRequestThatStallsWhileAnotherIsDecided(
      Reason reason, int retryGapS, int retryCount, boolean violated) {
    record.submitRequest(PENDING, reason);
    record.addEvent(Event.Healed::new);
    record.acceptOrder(createOrder(2, Side.SELL, 10));
    record.settleEpoch();
    for (int retry = 0; retry < retryCount; retry++) {
      record.advanceTime(Duration.ofSeconds(retryGapS));
      record.submitRequest(PENDING, reason);
    }
    record.acceptOrder(PENDING);
    record.advanceTime(Duration.ofSeconds(10));
    record.addEvent(Event.Finished::new);

    assertThat(Checker.checkRecord(record.events).findViolatedPromises().contains(Promise.PROGRESS))
        .isEqualTo(violated);
  }
}
