package com.rivanne.gateway.context;

import com.rivanne.cluster.shard.DayNotice;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** When the shards opened their latest trading days, on this host's clock. Thread-safe. */
public final class DayStarts {
  private static final int ALL_SHARDS = -1;

  private record Start(int day, long timeNs) {}

  private final Map<Integer, Start> startsByShard = new ConcurrentHashMap<>();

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
    return Stream.of(startsByShard.get(shard), startsByShard.get(ALL_SHARDS))
        .filter(start -> start != null && start.day() == day)
        .mapToLong(Start::timeNs);
  }

  private void addStart(int shard, int day, long timeNs) {
    startsByShard.merge(
        shard, new Start(day, timeNs), (known, added) -> day > known.day() ? added : known);
  }
}
