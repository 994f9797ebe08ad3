package com.rivanne.verification.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.Request;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import com.rivanne.verification.event.BustAnswer.Result;
import com.rivanne.verification.event.Event;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test continues a record with one fill in epoch 1. */
class BustCheckTest {
  private static final Request SELL = RecordBuilder.createOrder(1, Side.SELL, 10);
  private static final Request BUY = RecordBuilder.createOrder(2, Side.BUY, 11);

  private final RecordBuilder record = new RecordBuilder();

  @BeforeEach
  void addFill() {
    record.acceptOrder(SELL);
    record.tradeOrders(SELL, BUY, 1);
    record.epoch = 5;
  }

  @ParameterizedTest
  @CsvSource({
    "1, ALREADY_BUSTED, 5, true",
    "2, UNKNOWN_FILL, 0, true",
    "1, ALREADY_BUSTED, 6, false",
    "1, BUSTED, 5, false",
    "1, UNKNOWN_FILL, 0, false",
    "1, DAY_CLOSED, 0, false",
    "2, BUSTED, 5, false"
  })
  void shouldCompareAFurtherAnswerWithTheReports(
      long sequence, Result result, long epoch, boolean isValid) {
    record.bustTrade(SELL, BUY, 1);
    record.answerBust(sequence, result, epoch);

    assertThat(findViolatedPromises()).isEqualTo(isValid ? List.of() : List.of(Promise.BUSTS));
  }

  @Test
  void shouldDetectASecondReversal() {
    record.bustTrade(SELL, BUY, 1);
    record.epoch++;
    record.bustTrade(SELL, BUY, 1);

    assertThat(findViolatedPromises()).containsExactly(Promise.BUSTS);
  }

  @Test
  void shouldDetectABustAfterTheDayClose() {
    long sentNs = record.addEvent(now -> new Event.FaultInjected(now, "pause"));
    record.addEvent(now -> new Event.DayClosed(now, sentNs, 4));
    record.bustTrade(SELL, BUY, 1);

    assertThat(findViolatedPromises()).containsExactly(Promise.BUSTS);
  }

  @Test
  void shouldDetectAFirmWithoutAReportAndAReversalWithoutNets() {
    record.answerBust(1, Result.BUSTED, 5);
    record.reportBust(SELL, BUY, 1);

    assertThat(findViolatedPromises()).containsExactly(Promise.SETTLEMENT, Promise.BUSTS);
  }

  @Test
  void shouldDetectAReaderThatMissesABust() {
    record.bustTrade(SELL, BUY, 1);
    record.epoch = 1;
    record.connectClient("reader", ReportTopic.FILLS);
    record.reportFill(SELL, BUY, RecordBuilder.QUANTITY, 1);

    assertThat(findViolatedPromises()).containsExactly(Promise.STREAMS);
  }

  private List<Promise> findViolatedPromises() {
    record.addEvent(Event.Finished::new);
    return Checker.checkRecord(record.events).findViolatedPromises();
  }
}
