package com.rivanne.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.MsgSeqNum;
import quickfix.field.SendingTime;
import quickfix.field.TestReqID;
import quickfix.field.TransactTime;

class InitiatorClockTest {
  private final List<String> testRequestIds = new ArrayList<>();
  private final InitiatorClock clock = new InitiatorClock(ClockHistory.EMPTY, testRequestIds::add);
  private int lastSequence;

  @Test
  void shouldNotTakeDelayedRequestForNewer() throws FieldNotFound {
    clock.addMessage(createRequest("10:00:00.000", "10:00:00.000"), TimeUnit.SECONDS.toNanos(100));

    TimeInterval time =
        computeCreationTime(
            createRequest("10:00:01.000", "10:00:02.000"), TimeUnit.SECONDS.toNanos(130));

    assertThat(time.minUs()).isLessThanOrEqualTo(101_000_000L);
  }

  @Test
  void shouldContainEveryTimeThatWholeSecondsAllow() throws FieldNotFound {
    long nowNs = TimeUnit.SECONDS.toNanos(100);
    clock.addRoundTrip(createRequest("10:00:02", "10:00:02"), nowNs, nowNs);

    TimeInterval time = computeCreationTime(createRequest("10:00:01", "10:00:02"), nowNs);

    assertThat(time.minUs()).isBetween(97_999_000L, 98_000_000L);
    assertThat(time.maxUs()).isEqualTo(100_000_000L);
  }

  @Test
  void shouldBoundTimeByRoundTripAndResolution() throws FieldNotFound {
    long nowNs = TimeUnit.SECONDS.toNanos(100);
    clock.addRoundTrip(createRequest("10:00:02.000", "10:00:02.000"), nowNs - 200_000, nowNs);

    TimeInterval time = computeCreationTime(createRequest("10:00:02.000", "10:00:02.000"), nowNs);

    assertThat(time).isEqualTo(new TimeInterval(99_998_800L, 100_000_000L));
  }

  /** The request arrives 30 s late: by a delay, or because the clock has stepped back. */
  @ParameterizedTest
  @CsvSource({"10:00:32.000, 101", "10:00:02.000, 131"})
  void shouldTellDelayFromClockStep(String heartbeatTime, long expectedMaxSeconds)
      throws FieldNotFound {
    long nowNs = TimeUnit.SECONDS.toNanos(132);
    clock.addMessage(createRequest("10:00:00.000", "10:00:00.000"), TimeUnit.SECONDS.toNanos(100));
    var times = clock.addRequest(createRequest("10:00:01.000", "10:00:02.000"), nowNs);
    assertThat(clock.verifyOffset(nowNs, nowNs)).isFalse();
    Message heartbeat = createRequest(heartbeatTime, heartbeatTime);
    heartbeat.setString(TestReqID.FIELD, testRequestIds.getFirst());

    clock.applyHeartbeat(heartbeat, nowNs);

    assertThat(clock.verifyOffset(nowNs, nowNs)).isTrue();
    TimeInterval time = clock.computeCreationTime(times, nowNs);
    assertThat(TimeUnit.MICROSECONDS.toSeconds(time.maxUs())).isEqualTo(expectedMaxSeconds);
    // Even after a step, the timestamp may precede it.
    assertThat(time.minUs()).isLessThanOrEqualTo(101_000_000L);
  }

  private TimeInterval computeCreationTime(Message request, long nowNs) throws FieldNotFound {
    return clock.computeCreationTime(clock.addRequest(request, nowNs), nowNs);
  }

  private Message createRequest(String transactTime, String sendingTime) {
    Message request = new Message();
    request.setString(TransactTime.FIELD, "20270108-" + transactTime);
    request.getHeader().setString(SendingTime.FIELD, "20270108-" + sendingTime);
    request.getHeader().setInt(MsgSeqNum.FIELD, ++lastSequence);
    return request;
  }
}
