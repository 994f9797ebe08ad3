package com.rivanne.fix.venue;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** What the FIX sessions of a process have done. Thread-safe. */
public final class FixCounters {
  /** The first is a gauge, and the others only rise. */
  public enum Counter {
    SESSIONS,
    LOGONS,
    REFUSED_LOGONS,
    RECEIVED_MESSAGES,
    SENT_MESSAGES,
    RESEND_REQUESTS
  }

  private final List<LongAdder> counts =
      Stream.generate(LongAdder::new).limit(Counter.values().length).toList();

  public long getCount(Counter counter) {
    return counts.get(counter.ordinal()).sum();
  }

  public void addCount(Counter counter, int count) {
    counts.get(counter.ordinal()).add(count);
  }
}
