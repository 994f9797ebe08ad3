package com.rivanne.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.fix.message.DateCache;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.SystemTime;
import quickfix.SystemTimeSource;
import quickfix.field.SendingTime;

/** Memory and time that QuickFIX/J does not bound by itself. */
@Isolated("The time source of QuickFIX/J is global")
class FixEngineTest implements FixEngine.Listener {
  private final RecentMessages store = new RecentMessages(SessionState.INITIAL);
  private FixEngine engine;
  private int requestCount;
  private long timeNs;
  private final List<String> sentMessages = new ArrayList<>();
  private boolean disconnected;

  @BeforeEach
  void logOn() throws InvalidMessage {
    Message logon = createMessage("A", "98=0|108=600");
    engine = new FixEngine(logon, store, this, () -> timeNs);
    engine.acceptLogon(logon, 600);
  }

  @AfterEach
  void closeEngine() {
    SystemTime.setTimeSource(null);
    engine.close();
  }

  @Test
  void shouldNotCountUpToNewSequenceNumber() throws InvalidMessage {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    engine.processMessage(createMessage("4", "123=Y|36=10"));
    Message gapFill = createMessage("4", "123=Y|36=1000000000");
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    engine.processMessage(gapFill);

    // Counting boxes each number, so this measures the work without a clock.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(256 << 10);
    assertThat(store.getNextTargetMsgSeqNum()).isEqualTo(1_000_000_000);
  }

  @Test
  void shouldBoundCachedDates() throws InvalidMessage {
    for (int year = 2000; year < 7000; year++) {
      engine.processMessage(createMessage("q", "11=a|530=7|60=" + year + "0101-00:00:00"));
    }

    assertThat(requestCount).isEqualTo(5000);
    assertThat(DateCache.getDateCount()).isBetween(1, DateCache.MAX_DATE_COUNT);
  }

  @Test
  void shouldBoundBytesKeptForResend() throws InvalidMessage {
    for (int count = 0; count < 400; count++) {
      engine.processMessage(createMessage("1", "112=" + "x".repeat(4000)));
    }

    List<String> kept = new ArrayList<>();
    store.get(1, Integer.MAX_VALUE, kept);
    assertThat(kept.stream().mapToInt(String::length).sum()).isBetween(1_000_000, 1 << 20);
    assertThat(store.hasEvictedFrom(1)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3600, 3600})
  void shouldKeepHeartbeatIntervalsWhenTheWallClockSteps(long stepSeconds) {
    sentMessages.clear();
    SystemTime.setTimeSource(
        new FixedClock(SystemTime.getLocalDateTime().plusSeconds(stepSeconds)));

    runTicksUntil(599);
    assertThat(sentMessages).isEmpty();
    runTicksUntil(601);
    assertThat(sentMessages).singleElement().asString().contains("35=0");
    runTicksUntil(1439);
    assertThat(sentMessages).hasSize(2).last().asString().contains("35=1");
    assertThat(disconnected).isFalse();
    runTicksUntil(1441);
    assertThat(disconnected).isTrue();
  }

  @Test
  void shouldNotCountItsOwnPauseAsSilence() {
    timeNs = Duration.ofHours(1).toNanos();

    runTicksUntil(3600 + 1439);
    assertThat(disconnected).isFalse();
    runTicksUntil(3600 + 1441);
    assertThat(disconnected).isTrue();
  }

  @Override
  public void onApplicationMessage(Message message) {
    requestCount++;
  }

  @Override
  public void onOutput(String message) {
    sentMessages.add(message);
  }

  @Override
  public void onReject(Message reject) {}

  @Override
  public void onDisconnect() {
    disconnected = true;
  }

  private Message createMessage(String type, String body) throws InvalidMessage {
    String text =
        "8=FIX.4.4|9=0|35=%s|34=%d|49=ACME|56=RIVANNE|%s|10=000|"
            .formatted(type, store.getNextTargetMsgSeqNum(), body);
    Message message = new Message(text.replace('|', '\u0001'), false);
    message.getHeader().setUtcTimeStamp(SendingTime.FIELD, SystemTime.getLocalDateTime());
    return message;
  }

  private void runTicksUntil(long timeSeconds) {
    while (timeNs < Duration.ofSeconds(timeSeconds).toNanos()) {
      timeNs += Duration.ofMillis(100).toNanos();
      engine.onTick();
    }
  }

  private record FixedClock(LocalDateTime time) implements SystemTimeSource {
    @Override
    public long getTime() {
      return time.toInstant(ZoneOffset.UTC).toEpochMilli();
    }

    @Override
    public long getTimeFromNanos() {
      return getTime();
    }

    @Override
    public LocalDateTime getNow() {
      return time;
    }
  }
}
