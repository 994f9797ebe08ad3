package com.rivanne.simulation.history;

import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

  private final Map<Object, Integer> firstDayByKey = new HashMap<>();
  private final Map<Object, Integer> resultDayByKey = new HashMap<>();
  private final List<DatedResult> results = new ArrayList<>();
  private final Map<List<Object>, Reason> firstReasons = new HashMap<>();
  private final SentIds sentIds = new SentIds();
  private int lastArchivableDay;
  private int highestDay;

  /** Returns the source of every attempt under {@code key}. Each gets a third of the keys. */
  public static DaySource selectSource(Object key) {
    return NATIVE_SOURCES.get(Math.floorMod(key.hashCode(), NATIVE_SOURCES.size()));
  }

  public int assignDay(Object key, int currentDay) {
    highestDay = Math.max(highestDay, currentDay);
    return firstDayByKey.computeIfAbsent(key, _ -> currentDay);
  }

  /** Returns whether {@code request} names an ID that may have been sent on a later day than it. */
  public boolean mayNameLaterOrder(Request request) {
    Request.Key original = getOriginalKey(request);
    return firstDayByKey.containsKey(original)
        && firstDayByKey.getOrDefault(request.key(), highestDay)
            < (selectSource(original) == DaySource.UNKNOWN ? highestDay : findSendDay(original));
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
