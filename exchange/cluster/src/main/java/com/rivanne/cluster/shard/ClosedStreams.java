package com.rivanne.cluster.shard;

import com.rivanne.cluster.shard.ClosureNotice.Closure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The latest closures of streams that a gateway loop or matching loop knows. Each loop sends a new
 * one on all its links, and all of them first on a new link. A leader logs them before any further
 * request. So a shard that was down learns of a closure from any gateway, also from the one that
 * still has the stream's requests. Memory suffices, because such requests exist only in memory too.
 * Loop-owned.
 */
public final class ClosedStreams {
  // Holds a failover of one session for each of 40,000 firms.
  static final int MAX_CLOSURE_COUNT = 65_536;
  // A Closure, its tree node, and the boxed ID with its hash node and bucket.
  private static final int HEAP_BYTES_PER_CLOSURE = 136;

  // All loops evict in this order, so an evicted closure cannot return and be forwarded again.
  private final NavigableSet<Closure> closures =
      new TreeSet<>(
          Comparator.comparingLong(Closure::logicalTime).thenComparingLong(Closure::streamId));
  private final Set<Long> streamIds = new HashSet<>();

  /** Returns what the caller must forward. */
  public ClosureNotice addStream(long streamId) {
    long logicalTime = closures.isEmpty() ? 0 : closures.getLast().logicalTime() + 1;
    return mergeNotice(new ClosureNotice(List.of(new Closure(logicalTime, streamId))));
  }

  /** Returns the new closures of {@code notice}, which the caller must forward. */
  public ClosureNotice mergeNotice(ClosureNotice notice) {
    List<Closure> added = new ArrayList<>();
    for (Closure closure : notice.closures()) {
      if (streamIds.add(closure.streamId())) {
        closures.add(closure);
        if (closures.size() > MAX_CLOSURE_COUNT) {
          streamIds.remove(closures.removeFirst().streamId());
        }
        if (closures.contains(closure)) {
          added.add(closure);
        }
      }
    }
    return new ClosureNotice(added);
  }

  public long estimateHeapBytes() {
    return (long) closures.size() * HEAP_BYTES_PER_CLOSURE;
  }

  public ClosureNotice createFullNotice() {
    return new ClosureNotice(List.copyOf(closures));
  }
}
