package com.rivanne.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.SystemTime;
import quickfix.field.SendingTime;

/** Memory and time that QuickFIX/J does not bound by itself. */
class FixEngineTest implements FixEngine.Listener {
  private final RecentMessages store = new RecentMessages(SessionState.INITIAL);
  private FixEngine engine;
  private int requestCount;

  @BeforeEach
  void logOn() throws InvalidMessage {
    Message logon = createMessage("A", "98=0|108=600");
    engine = new FixEngine(logon, store, this);
    engine.acceptLogon(logon, 600);
  }

  @AfterEach
  void closeEngine() {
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

  @Override
  public void onApplicationMessage(Message message) {
    requestCount++;
  }

  @Override
  public void onOutput(String message) {}

  @Override
  public void onDisconnect() {}

  private Message createMessage(String type, String body) throws InvalidMessage {
    String text =
        "8=FIX.4.4|9=0|35=%s|34=%d|49=ACME|56=RIVANNE|%s|10=000|"
            .formatted(type, store.getNextTargetMsgSeqNum(), body);
    Message message = new Message(text.replace('|', '\u0001'), false);
    message.getHeader().setUtcTimeStamp(SendingTime.FIELD, SystemTime.getLocalDateTime());
    return message;
  }
}
