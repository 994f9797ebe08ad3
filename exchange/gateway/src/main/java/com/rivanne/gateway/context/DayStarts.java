package com.rivanne.gateway.context;

import com.rivanne.cluster.shard.DayNotice;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** When the shards opened their latest trading days, on this host's clock. Thread-safe. */
public final class DayStarts {
  private static final int ALL_SHARDS = -1;

  private static final int RETAINED_DAY_COUNT = 32;
  // Later notices come from clocks that may have drifted, or from those of other leaders.
  private static final long CORRECTION_PERIOD_NS = TimeUnit.SECONDS.toNanos(5);

  private record ShardDay(int shard, int day) {}

  private record Start(long timeNs, long earliestTimeNs, long firstNoticeTimeNs) {}

  private final Map<ShardDay, Start> starts = new ConcurrentHashMap<>();

  /**
   * Returns whether {@code notice} is the first of its shard's day. Its transit time makes each
   * start later, never earlier, so a faster one corrects it. Call from one thread.
   */
  public boolean addNotice(DayNotice notice, long nowNs) {
    addStart(new ShardDay(ALL_SHARDS, notice.tradingDay()), notice.ageUs(), 0, nowNs);
    return addStart(
        new ShardDay(notice.shard(), notice.shardDay()),
        notice.shardAgeUs(),
        notice.uncertaintyUs(),
        nowNs);
  }

  /**
   * Returns the known times, at most two, at which {@code shard} had opened {@code day}, or with
   * {@code earliest} may have.
   */
  public LongStream listStartsNs(int shard, int day, boolean earliest) {
    return Stream.of(new ShardDay(shard, day), new ShardDay(ALL_SHARDS, day))
        .map(starts::get)
        .filter(Objects::nonNull)
        .mapToLong(earliest ? Start::earliestTimeNs : Start::timeNs);
  }

  private boolean addStart(ShardDay key, long ageUs, long uncertaintyUs, long nowNs) {
    long timeNs = nowNs - TimeUnit.MICROSECONDS.toNanos(ageUs);
    long earliestTimeNs = timeNs - TimeUnit.MICROSECONDS.toNanos(uncertaintyUs);
    Start known = starts.putIfAbsent(key, new Start(timeNs, earliestTimeNs, nowNs));
    if (known == null) {
      starts
          .keySet()
          .removeIf(
              old -> old.shard() == key.shard() && old.day() <= key.day() - RETAINED_DAY_COUNT);
    } else if (timeNs < known.timeNs()
        && nowNs - known.firstNoticeTimeNs() < CORRECTION_PERIOD_NS) {
      starts.put(key, new Start(timeNs, earliestTimeNs, known.firstNoticeTimeNs()));
    }
    return known == null;
  }
}
