package com.rivanne.server;

import com.rivanne.console.AsyncOutputStream;
import com.rivanne.transport.Host;
import com.rivanne.transport.NodeEvent;
import com.rivanne.transport.RateLimiter;
import java.time.Clock;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Writes {@link NodeEvent}s as lines of JSON on a thread of its own. Each kind has its own
 * allowance, so a flood of one hides no other. Only that thread renews allowances, which bounds the
 * queue while the output blocks. Thread-safe.
 */
final class NodeEventLog {
  static final int BURST = 1000;
  static final int RATE_PER_SECOND = 20;
  static final int MAX_VALUE_LENGTH = 500;
  // One command is an event for each shard that the node leads.
  private static final int OPERATOR_FACTOR = 20;
  private static final long WRITE_INTERVAL_MS = 50;
  private static final long OVERSUBSCRIBED_WRITE_INTERVAL_MS = 250;
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private final String nodeName;
  private final Clock clock;
  private final Consumer<String> output;
  private final Queue<Entry> queue = new ConcurrentLinkedQueue<>();
  private final Map<NodeEvent, Allowance> allowances = new EnumMap<>(NodeEvent.class);
  private long renewalSecond;

  private record Entry(Instant time, NodeEvent event, List<Object> fields) {}

  /** The limit of one kind. Its clock advances only by {@link #renewAllowance}. */
  private static final class Allowance {
    private final RateLimiter limiter;
    private long timeNs;
    private long droppedCount;

    Allowance(int eventsPerSecond) {
      limiter =
          new RateLimiter(eventsPerSecond, TimeUnit.SECONDS.toNanos(BURST) / RATE_PER_SECOND, 0);
    }

    synchronized boolean admitEvent() {
      if (limiter.tryAcquireUnit(timeNs)) {
        return true;
      }
      droppedCount++;
      return false;
    }

    /** Adds one second's events, and returns how many were dropped since the previous call. */
    synchronized long renewAllowance() {
      timeNs += TimeUnit.SECONDS.toNanos(1);
      long count = droppedCount;
      droppedCount = 0;
      return count;
    }
  }

  NodeEventLog(String nodeName, Clock clock, Consumer<String> output) {
    this.nodeName = nodeName;
    this.clock = clock;
    this.output = output;
    for (NodeEvent event : NodeEvent.values()) {
      int factor = event == NodeEvent.OPERATOR_ACTION ? OPERATOR_FACTOR : 1;
      allowances.put(event, new Allowance(factor * RATE_PER_SECOND));
    }
    renewalSecond = clock.instant().getEpochSecond();
  }

  /** Writes until the process ends, and once more at an orderly exit. */
  void startWriter() {
    long intervalMs =
        Host.isProcessOversubscribed() ? OVERSUBSCRIBED_WRITE_INTERVAL_MS : WRITE_INTERVAL_MS;
    Thread writer =
        new Thread(
            () -> {
              while (true) {
                writeEvents();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(intervalMs));
              }
            },
            "event-log");
    writer.setDaemon(true);
    writer.start();
    AsyncOutputStream.addShutdownHook("event-log-exit", this::writeEvents);
  }

  void offerEvent(NodeEvent event, Object... fields) {
    Allowance allowance = Objects.requireNonNull(allowances.get(event));
    if (allowance.admitEvent()) {
      queue.add(new Entry(clock.instant(), event, Arrays.asList(fields)));
    }
  }

  synchronized void writeEvents() {
    for (Entry entry = queue.poll(); entry != null; entry = queue.poll()) {
      writeLine(entry.time(), entry.event().getLabel(), entry.fields());
    }
    Instant now = clock.instant();
    if (now.getEpochSecond() != renewalSecond) {
      renewalSecond = now.getEpochSecond();
      allowances.forEach((event, allowance) -> renewAllowance(event, allowance, now));
    }
  }

  private void renewAllowance(NodeEvent event, Allowance allowance, Instant now) {
    long droppedCount = allowance.renewAllowance();
    if (droppedCount > 0) {
      writeLine(now, "events_dropped", List.of("kind", event.getLabel(), "count", droppedCount));
    }
  }

  private void writeLine(Instant time, String label, List<Object> fields) {
    StringBuilder line =
        new StringBuilder("{\"time\":\"").append(TIME_FORMAT.format(time)).append('"');
    appendField(line, "node", nodeName);
    appendField(line, "event", label);
    for (int index = 0; index < fields.size(); index += 2) {
      appendField(line, fields.get(index), fields.get(index + 1));
    }
    output.accept(line.append('}').toString());
  }

  /**
   * Escapes all but printable ASCII, so that a client's text cannot forge a line or control a
   * terminal.
   */
  private static void appendField(StringBuilder line, Object name, Object value) {
    line.append(",\"").append(name).append("\":");
    if (value instanceof Integer || value instanceof Long) {
      line.append(value);
      return;
    }
    String text = String.valueOf(value);
    if (text.length() > MAX_VALUE_LENGTH) {
      text = text.substring(0, MAX_VALUE_LENGTH) + "...";
    }
    line.append('"');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character > '~' || character == '"' || character == '\\') {
        line.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        line.append(character);
      }
    }
    line.append('"');
  }
}
