package com.rivanne.simulation.history;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The trading day on which each client order ID was first used, and the days of its results. */
public final class RequestDays {
  private static final List<DaySource> NATIVE_SOURCES =
      List.of(DaySource.SESSION, DaySource.CALLER, DaySource.UNKNOWN);

  /**
   * A final result with its day.
   *
   * @param archivableDay the last day that can have been archived when the result arrived
   * @param highestOpenEpoch an upper bound on the epoch of every event before the result
   */
  public record DatedResult(
      Request request, Reason reason, int day, int archivableDay, long highestOpenEpoch) {}

  private record ShardFirm(int shard, int firm) {}

  private final Map<Object, Integer> firstDayByKey = new HashMap<>();
  private final Map<Object, Integer> resultDayByKey = new HashMap<>();
  private final Map<Request.Key, Integer> latestAttemptDayByOrder = new HashMap<>();
  private final Map<Request.Key, Integer> acceptanceDayByKey = new HashMap<>();
  private final Set<ShardFirm> reusingFirms = new HashSet<>();
  private final List<DatedResult> results = new ArrayList<>();
  private final Map<List<Object>, Reason> firstReasons = new HashMap<>();
  private final SentIds sentIds = new SentIds();
  private int lastArchivableDay;

  /** Returns the source of every attempt under {@code key}. Each gets a third of the keys. */
  public static DaySource selectSource(Object key) {
    return NATIVE_SOURCES.get(Math.floorMod(key.hashCode(), NATIVE_SOURCES.size()));
  }

  public int assignDay(Object key, int currentDay) {
    return firstDayByKey.computeIfAbsent(key, _ -> currentDay);
  }

  /** Records an attempt of {@code request} that carries {@code attemptDay}. */
  public void addAttempt(Request request, int attemptDay) {
    if (request.action() != Action.CANCEL) {
      latestAttemptDayByOrder.merge(request.key(), attemptDay, Math::max);
    }
  }

  /** Records that {@code firm} has named the day of a request, which lets it reuse IDs. */
  public void allowIdReuse(int firm, int shard) {
    reusingFirms.add(new ShardFirm(shard, firm));
  }

  /**
   * Returns whether the firm may reuse IDs, and an order under the original ID of {@code request}
   * may be of a later day than {@code attemptDay}.
   */
  public boolean mayNameLaterOrder(Request request, int shard, int attemptDay) {
    Request.Key original = getOriginalKey(request);
    return reusingFirms.contains(new ShardFirm(shard, original.firm()))
        && attemptDay < latestAttemptDayByOrder.getOrDefault(original, 0)
        && attemptDay < acceptanceDayByKey.getOrDefault(original, Integer.MAX_VALUE);
  }

  public static Request.Key getOriginalKey(Request request) {
    Request.Key key = request.key();
    return new Request.Key(key.firm(), key.instrumentId(), request.originalClientOrderId());
  }

  /**
   * Gives {@code key} to a new request, and returns true, if an earlier day recorded its result.
   */
  public boolean reuseKey(Object key, int currentDay) {
    if (resultDayByKey.getOrDefault(key, currentDay) >= currentDay) {
      return false;
    }
    resultDayByKey.remove(key);
    firstDayByKey.put(key, currentDay);
    return true;
  }

  /** Lets {@link #reuseKey} free {@code key}, unless a request after {@code firstDay} has it. */
  public void finishKey(Object key, int firstDay, int resultDay) {
    if (assignDay(key, firstDay) == firstDay) {
      resultDayByKey.put(key, resultDay);
    }
  }

  /** Returns the first final reason of the request that {@code key} had on {@code firstDay}. */
  public Reason recordFirstReason(Object key, int firstDay, Reason reason) {
    return firstReasons.computeIfAbsent(List.of(key, firstDay), _ -> reason);
  }

  /** Returns the day that every attempt under {@code key} carries, or 0 if they can differ. */
  public int findSendDay(Object key) {
    return selectSource(key) == DaySource.UNKNOWN ? 0 : firstDayByKey.getOrDefault(key, 0);
  }

  public void addResult(Request request, Reason reason, int day, long highestOpenEpoch) {
    results.add(new DatedResult(request, reason, day, lastArchivableDay, highestOpenEpoch));
    if (reason == Reason.NONE) {
      acceptanceDayByKey.put(request.key(), day);
    }
  }

  public List<DatedResult> getResults() {
    return results;
  }

  public void allowArchiving(int day) {
    lastArchivableDay = day;
  }

  public boolean mayHaveArchivedDay(int day) {
    return day <= lastArchivableDay;
  }

  public SentIds getSentIds() {
    return sentIds;
  }

  /** Returns whether an archived day may have used {@code id} or a higher one. */
  public boolean mayBeAtMostArchivedId(int firm, int shard, String id) {
    return !sentIds.isAboveAll(firm, shard, id, lastArchivableDay);
  }

  /** Returns whether the venue may have forgotten {@code key}. */
  public boolean mayBeArchived(Object key) {
    return firstDayByKey.getOrDefault(key, Integer.MAX_VALUE) <= lastArchivableDay;
  }
}
