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

  private record ShardDay(int shard, int day) {}

  private final Map<ShardDay, Long> startTimesNs = new ConcurrentHashMap<>();

  /** The notice's transit time makes each start later, never earlier. */
  public void addNotice(DayNotice notice, long nowNs) {
    addStart(
        notice.shard(),
        notice.shardDay(),
        nowNs - TimeUnit.MICROSECONDS.toNanos(notice.shardAgeUs()));
    addStart(
        ALL_SHARDS, notice.tradingDay(), nowNs - TimeUnit.MICROSECONDS.toNanos(notice.ageUs()));
  }

  /** Returns the known times, at most two, at which {@code shard} had opened {@code day}. */
  public LongStream listStartsNs(int shard, int day) {
    return Stream.of(new ShardDay(shard, day), new ShardDay(ALL_SHARDS, day))
        .map(startTimesNs::get)
        .filter(Objects::nonNull)
        .mapToLong(Long::longValue);
  }

  private void addStart(int shard, int day, long timeNs) {
    if (startTimesNs.putIfAbsent(new ShardDay(shard, day), timeNs) == null) {
      startTimesNs
          .keySet()
          .removeIf(key -> key.shard() == shard && key.day() <= day - RETAINED_DAY_COUNT);
    }
  }
}
