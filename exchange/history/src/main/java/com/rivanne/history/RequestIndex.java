package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.history.DuplicateDetector.Caller;
import com.rivanne.history.Verdict.OriginalUse;
import com.rivanne.history.Verdict.OwnUse;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.util.function.Predicate;

/**
 * Tells a shard's state machine whether a request's IDs have been used, from the verdicts of its
 * entry or by a lookup. Owned by the shard's event loop.
 */
public final class RequestIndex {
  private final HistoryConfig config;
  private final Workers workers;
  private final HistoryKeys keys;
  private final IdSearches searches;
  private final DuplicateDetector duplicates;
  private final LookupPreloader preloader;
  private final HistoryDays days;
  private final VerdictReader loggedVerdicts = new VerdictReader();
  private final Verdict searchedVerdict = new Verdict();
  // Where the answer of the last findResult is.
  private boolean ownUseLogged;
  // Whether the current request has had a lookup that its verdict does not announce.
  private boolean hasExtraLookup;

  RequestIndex(
      HistoryConfig config,
      Workers workers,
      HistoryKeys keys,
      IdSearches searches,
      DuplicateDetector duplicates,
      HistoryDays days) {
    this.config = config;
    this.workers = workers;
    this.keys = keys;
    this.searches = searches;
    this.duplicates = duplicates;
    this.days = days;
    preloader = new LookupPreloader(keys, duplicates);
  }

  /**
   * Returns the duplicate detection of a new leader, which replaces that of any earlier one.
   *
   * @param searchListener runs whenever a search has finished
   * @param originalLive tests whether the applied state has a live order with the original ID
   */
  public VerdictWriter createVerdictWriter(
      Runnable searchListener, Predicate<OrderRequest> originalLive) {
    searches.setListener(searchListener);
    return new VerdictWriter(duplicates, preloader, days, config, originalLive);
  }

  /**
   * Lets the output of {@link VerdictWriter#finishEntry} answer the lookups of an entry's requests,
   * until {@link #finishEntry}.
   */
  public void startVerdicts(ByteReader verdicts) {
    loggedVerdicts.start(verdicts, days.getDayEnds());
  }

  /** Ends the lookups of a request that the state machine has answered. */
  public void finishRequest(OrderRequest request) {
    if (loggedVerdicts.getVerdict().needsLookup() || hasExtraLookup) {
      hasExtraLookup = false;
      duplicates.releaseSearches(request);
    }
    duplicates.getRecentResults().finishRequest();
    loggedVerdicts.readNextVerdict();
  }

  /**
   * Keeps the result of the current request, whose ID the open day has used, for verdicts that
   * refer to it.
   */
  public void cacheResult(Reason reason, long resultValue) {
    duplicates.getRecentResults().setResult(reason, resultValue);
  }

  /** Call after the last request of an entry. */
  public void finishEntry() {
    loggedVerdicts.stop();
  }

  /** Warms the CPU cache for looking up the first {@code requestCount} requests' own IDs. */
  public void preloadLookups(OrderRequest[] requests, int requestCount) {
    preloader.preloadLookups(requests, requestCount);
  }

  /** Warms the CPU cache for applying the current entry's next {@code requestCount} requests. */
  public void preloadRequests(OrderRequest[] requests, int requestCount) {
    preloader.preloadBuffers(requestCount);
    if (!loggedVerdicts.isActive()) {
      preloader.preloadLookups(requests, requestCount);
    }
  }

  /**
   * Looks up the request's own ID. After {@link Lookup#FOUND}, the answer is {@link
   * #getFoundReason} with {@link #getFoundOrderId}, and nothing may be recorded. The result is also
   * {@link Lookup#PENDING} while background writes are too far behind.
   */
  public Lookup findResult(OrderRequest request) {
    if (keys.isBacklogged()) {
      workers.suspendApply();
      return Lookup.PENDING;
    }
    Verdict logged = loggedVerdicts.getVerdict();
    if (logged.hasOwnUse(OwnUse.REFERENCE)) {
      logged.resolveOwnReference(request, duplicates.getRecentResults(), days.getDayEnds());
    }
    ownUseLogged = !logged.hasOwnUse(OwnUse.UNRESOLVED);
    if (!ownUseLogged && !duplicates.resolveOwnId(request, Caller.APPLY, searchedVerdict)) {
      workers.suspendApply();
      return Lookup.PENDING;
    }
    Verdict verdict = getOwnVerdict();
    if (verdict.hasOwnUse(OwnUse.REPEAT)) {
      cacheRepeatedResult(request, verdict);
      searches.onRepeat(verdict);
    }
    return verdict.getOwnLookup();
  }

  /** A draft refers to a request before it is known to be a repeat. */
  private void cacheRepeatedResult(OrderRequest request, Verdict repeat) {
    DayEnds dayEnds = days.getDayEnds();
    // A reference implies these days.
    if (repeat.day == dayEnds.getOpenDay() && repeat.sendDay == dayEnds.getRequestDay(request)) {
      cacheResult(repeat.reason, repeat.resultValue);
    }
  }

  /** As {@link #findResult}, for a leader's request that is not in the log. Suspends nothing. */
  public Lookup findResultOutsideLog(OrderRequest request) {
    ownUseLogged = false;
    boolean resolved = duplicates.resolveOwnId(request, Caller.ADMISSION, searchedVerdict);
    return resolved ? searchedVerdict.getOwnLookup() : Lookup.PENDING;
  }

  /** Returns the heap of the index's filters, with that of their next merge. */
  public long estimateFilterBytes() {
    return keys.estimateFilterBytes();
  }

  public Reason getFoundReason() {
    return getOwnVerdict().reason;
  }

  public long getFoundOrderId() {
    return getOwnVerdict().resultValue;
  }

  /** Returns the day that recorded the use that {@link #findResult} has just found. */
  public int getFoundDay() {
    return getOwnVerdict().day;
  }

  /** Returns the day on which the request behind {@link #getFoundDay} was first sent. */
  public int getFoundSendDay() {
    return getOwnVerdict().sendDay;
  }

  /**
   * Finds whether a cancel or a replace that was sent on a closed day names an ID of a closed day.
   * A live order with that ID is then another order.
   */
  public Lookup findClosedOriginal(OrderRequest request) {
    return days.getDayEnds().isOfOpenDay(request)
        ? Lookup.ABSENT
        : findOriginalUse(request, OriginalUse.CLOSED_DAY, OriginalUse.CLOSED_DAY);
  }

  /**
   * Finds whether the open day's request under the original ID was first sent on a later day than
   * {@code request}, or created after {@code timeUs}. No verdict has this answer.
   *
   * @param timeUs the latest creation time of {@code request}, or {@code Timestamps.NONE}
   * @param defaultTimeUs counts as the creation time of a request without a transact time
   */
  public Lookup findLaterOriginal(OrderRequest request, long timeUs, long defaultTimeUs) {
    return trackExtraLookup(duplicates.findLaterOriginal(request, timeUs, defaultTimeUs));
  }

  /** Finds whether a retained closed day has used the original ID. No verdict has this answer. */
  public Lookup findReusedOriginal(OrderRequest request) {
    return trackExtraLookup(duplicates.findReusedOriginal(request));
  }

  private Lookup trackExtraLookup(Lookup lookup) {
    hasExtraLookup = true;
    if (lookup == Lookup.PENDING) {
      workers.suspendApply();
    }
    return lookup;
  }

  /** Looks up the ID that a cancel or a replace names. */
  public Lookup findOriginal(OrderRequest request) {
    return findOriginalUse(request, OriginalUse.USED, OriginalUse.CLOSED_DAY);
  }

  /** As {@link #findOriginal}, in the days before a named one, which that method leaves out. */
  public Lookup findEarlierOriginal(OrderRequest request) {
    return findOriginalUse(request, OriginalUse.EARLIER_DAY, OriginalUse.EARLIER_DAY);
  }

  private Verdict getOwnVerdict() {
    return ownUseLogged ? loggedVerdicts.getVerdict() : searchedVerdict;
  }

  /** Finds whether the request's original ID has one of two uses. */
  private Lookup findOriginalUse(OrderRequest request, OriginalUse first, OriginalUse second) {
    Verdict logged = loggedVerdicts.getVerdict();
    if (logged.hasOriginalUse(OriginalUse.REFERENCE)) {
      logged.resolveOriginalReference(request, duplicates.getRecentResults(), days.getDayEnds());
    }
    OriginalUse use = logged.getOriginalUse();
    if (use == OriginalUse.UNRESOLVED) {
      use = duplicates.findOriginalUse(request, Caller.APPLY);
    }
    if (use == OriginalUse.UNRESOLVED) {
      workers.suspendApply();
      return Lookup.PENDING;
    }
    return use == first || use == second ? Lookup.FOUND : Lookup.ABSENT;
  }
}
