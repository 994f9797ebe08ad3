package com.rivanne.server;

import com.rivanne.transport.NodeEvent;
import com.rivanne.transport.NodeEventSink;
import java.time.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Passes events to the log of this process's node, and discards them if it runs none. Thread-safe.
 */
public final class ProcessEventSink implements NodeEventSink {
  private static volatile @Nullable NodeEventLog log;

  static void startLog(String nodeName) {
    var started = new NodeEventLog(nodeName, Clock.systemUTC(), System.err::println);
    started.startWriter();
    log = started;
  }

  @Override
  public void offerEvent(NodeEvent event, Object... fields) {
    NodeEventLog current = log;
    if (current != null && !WarmUpThreads.containsCurrentThread()) {
      current.offerEvent(event, fields);
    }
  }
}
