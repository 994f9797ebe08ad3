package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.DuplicateDetector.Caller;
import com.rivanne.history.ScreenedRequests.KeyUses;
import com.rivanne.history.Verdict.OriginalUse;
import com.rivanne.history.Verdict.OwnUse;
import com.rivanne.history.index.MemoryKeyHasher;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Looks requests up on a leader before they enter the log, so that no replica has to when it
 * applies them. It must see every request between the applied state and the end of the log, in
 * order. Owned by the shard's event loop.
 *
 * <p>A verdict holds until its request is applied unless an earlier request in flight uses the same
 * ID, or a day is closed or archived. The first leaves the ID unresolved, if possible with a
 * reference to that request. The second leaves the entry unresolved. Its repeats may then use IDs
 * after all, so later requests wait until it is applied.
 *
 * <p>A {@link KeyScreener} can take the requests first, on another thread. Only those that it lists
 * are then looked up here. They wait for searches, but stay unresolved in place of any other wait.
 */
public final class VerdictWriter {
  private final DuplicateDetector duplicates;
  private final HistoryKeys keys;
  private final LookupPreloader preloader;
  private final HistoryDays days;
  private final Predicate<OrderRequest> originalLive;
  private final RetentionPolicy retention;
  private final int maxDistance;
  private final int maxUnresolvedDistance;
  private final InFlightKeys inFlightKeys = new InFlightKeys();
  private final LatestRequests latestRequests = new LatestRequests();
  // The value of addedCount at the end of each unapplied entry.
  private final LongArrayQueue entryEnds = new LongArrayQueue();
  // Includes all that are not empty.
  private final List<PrefetchedRequests> prefetchedQueues = new ArrayList<>();
  private final Verdict verdict = new Verdict();
  private MemoryKeyHasher hasher;
  private long addedCount;
  private long appliedCount;
  private boolean referencesEnabled;
  // The days of the latest window, and the number of requests that were added under earlier ones,
  // or -1 until they first change.
  private DayEnds dayEnds = DayEnds.NONE;
  private long outdatedCount = -1;
  // For each request of the window, the hash of its own and then of its original key.
  private long[] hashes = {};
  // For each request of the window, whether the applied state is known to lack its own key.
  private boolean[] unusedFlags = {};

  private @Nullable KeyScreener screener;
  // The requests that the screener's bounds lack, or -1 once it has the applied state's IDs.
  private long unboundedCount;
  // Whether another thread owns the screener and inFlightKeys, and appends to latestRequests.
  private boolean screening;
  // The number of the last request that the screener got. Those after addedCount have no verdict.
  private long screenedCount;
  // The value of appliedCount when the keys were last lent for a flush, or -1.
  private long flushedCount = -1;
  // The value of flushedCount before that, up to which the flush is complete.
  private long storedCount = -1;

  // Of the open entry.
  private final VerdictBuffer verdicts;

  VerdictWriter(
      DuplicateDetector duplicates,
      LookupPreloader preloader,
      HistoryDays days,
      HistoryConfig config,
      Predicate<OrderRequest> originalLive) {
    this.originalLive = originalLive;
    this.duplicates = duplicates;
    keys = duplicates.getKeys();
    this.preloader = preloader;
    this.days = days;
    verdicts = new VerdictBuffer(days);
    hasher = duplicates.getHasher();
    maxDistance = config.getCachedSequenceCount();
    retention = new RetentionPolicy(3 * maxDistance);
    // Fills take sequences too.
    maxUnresolvedDistance = config.getCachedSequenceCount() / 4;
  }

  /** Starts to write the references of cluster version 3. Idempotent. */
  public void enableReferences() {
    referencesEnabled = true;
  }

  /**
   * Starts a window: the requests that the following calls identify by their indexes. No entry may
   * be applied between those calls.
   */
  public void startWindow(OrderRequest[] requests, int requestCount) {
    prepareWindow(requests);
    for (int index = 0; index < requestCount; index++) {
      OrderRequest request = requests[index];
      long ownHash = hashId(request, request.getClientOrderId());
      hashes[2 * index] = ownHash;
      hashes[2 * index + 1] =
          request.hasOriginalId() ? hashId(request, request.getOriginalClientOrderId()) : ownHash;
    }
    // The misses of the two preloads overlap.
    preloader.listCounters(requests, requestCount);
    inFlightKeys.preloadHashes(hashes, 2 * requestCount);
    preloader.findUnusedIds(requests, requestCount, unusedFlags);
    if (retention.getExpiredCount() < appliedCount) {
      for (int index = 0; index < requestCount; index++) {
        latestRequests.preloadRequest(inFlightKeys.getCarrier(hashes[2 * index]));
      }
    }
  }

  /**
   * Adds the verdict of the open entry's next request.
   *
   * @param prefetched is empty, or starts with this request
   * @return false if nothing was added, and the call must be repeated after a search has finished
   *     or an entry has been applied
   */
  public boolean addRequest(int index, OrderRequest request, PrefetchedRequests prefetched) {
    if (appliedCount < outdatedCount) {
      return false;
    }
    long ownHash = hashes[2 * index];
    long originalHash = hashes[2 * index + 1];
    verdict.setDefault();
    boolean resolved =
        isStillDefault(ownHash, prefetched)
            || (resolveOwnKey(request, ownHash, unusedFlags[index])
                && (!needsOriginalLookup(request) || resolveOriginalKey(request, originalHash)));
    if (!resolved) {
      return false;
    }
    prefetched.removeFirstIfAny();
    duplicates.releaseSearches(ownHash);
    if (originalHash != ownHash) {
      duplicates.releaseSearches(originalHash);
    }
    latestRequests.addRequest(request);
    addedCount++;
    if (screener != null) {
      screener.getBounds().addRequest(request);
    }
    if (!verdict.hasOwnUse(OwnUse.REPEAT)) {
      addOwnKey(ownHash);
    } else {
      retention.onRetry();
    }
    // A screener's verdicts outlast a change of days, after which any cancel may use its original.
    if (request.getAction() == Action.CANCEL && (screener != null || mayUseUpOriginal())) {
      inFlightKeys.addKey(originalHash, addedCount, inFlightKeys.getCarrier(originalHash));
    }
    verdicts.addVerdict(verdict);
    return true;
  }

  /**
   * Returns whether a request that is not applied yet may use the own ID of the one at {@code
   * index}.
   */
  public boolean isOwnIdInFlight(int index) {
    return inFlightKeys.getUser(hashes[2 * index]) > appliedCount;
  }

  /** Takes the place of {@link #addRequest} for a request that will not enter the log. */
  public void skipRequest(int index, PrefetchedRequests prefetched) {
    prefetched.removeFirstIfAny();
    duplicates.releaseSearches(hashes[2 * index]);
    duplicates.releaseSearches(hashes[2 * index + 1]);
  }

  /**
   * Queues the searches that a later {@link #addRequest} will probably need, and appends the
   * request to {@code prefetched}.
   */
  public void prefetchRequest(int index, OrderRequest request, PrefetchedRequests prefetched) {
    if (prefetched.getCount() == 0 && !prefetchedQueues.contains(prefetched)) {
      prefetchedQueues.add(prefetched);
    }
    boolean hasDefaultVerdict =
        prefetchIds(
            request,
            unusedFlags[index],
            inFlightKeys.getCarrier(hashes[2 * index]),
            inFlightKeys.getCarrier(hashes[2 * index + 1]));
    prefetched.addRequest(appliedCount, hasDefaultVerdict);
  }

  /** Starts the searches that {@link #prefetchRequest} has queued. */
  public void startPrefetches() {
    duplicates.startPrefetches();
  }

  /** Returns whether there is room for more searches of {@link #prefetchRequest}. */
  public boolean canPrefetch() {
    return duplicates.canPrefetch();
  }

  /** Forgets all searches, because the requests that would release them will never be added. */
  public void discardPrefetches() {
    duplicates.discardSearches();
  }

  /** Returns a count that rises whenever all searches are forgotten, as at the close of a day. */
  public long getSearchDiscardCount() {
    return duplicates.getSearchDiscardCount();
  }

  /**
   * Starts to maintain what a screener needs, and returns whether it has that yet. It retains more
   * requests, to which cancels can refer. Idempotent.
   */
  public boolean enableScreening() {
    if (screener == null && referencesEnabled) {
      screener = new KeyScreener(inFlightKeys, latestRequests, hasher, maxDistance);
      unboundedCount = addedCount;
    }
    checkDays();
    // An earlier request can have a key under another hasher, or be a repeat that adds none.
    return screener != null && appliedCount >= Math.max(unboundedCount, outdatedCount);
  }

  /** Every screened request must have its verdict. */
  public void disableScreening() {
    screener = null;
  }

  /**
   * Returns the screener for the next requests, at most {@code requestCount}, which it lists in
   * {@code screened}. {@link #enableScreening} must just have returned true. Until {@link
   * #finishScreening}, only earlier screened requests may get verdicts.
   */
  public KeyScreener startScreening(int requestCount, ScreenedRequests screened) {
    KeyScreener started = Objects.requireNonNull(screener);
    // No earlier, because a capture saves each overwritten ID until screening finishes it.
    if (unboundedCount >= 0) {
      started.setAppliedIds(keys.captureHighestIds());
      unboundedCount = -1;
    }
    releaseRequests();
    latestRequests.reserveRequests(requestCount);
    screened.clear(getKeyedCount(), inFlightKeys.getReleasedCount());
    started.startRequests(screened, hasher, dayEnds, captureReleasedKeys());
    screenedCount = getKeyedCount() + requestCount;
    screening = true;
    return started;
  }

  /** The screened requests must get their verdicts before any other is added. */
  public void finishScreening() {
    screening = false;
    // Malformed records are missing.
    screenedCount = Objects.requireNonNull(screener).getRequestCount();
    outdatedCount = Math.min(outdatedCount, screenedCount);
    duplicates.onAdmission();
  }

  /** See {@link HistoryKeys#lendBuffer}. */
  public Runnable lendKeyFlush() {
    storedCount = flushedCount;
    flushedCount = appliedCount;
    return keys.lendBuffer();
  }

  /**
   * As {@link #startWindow}, for screened requests that need a lookup. The screener knew no keys of
   * the first {@code releasedCount} requests.
   *
   * @param ownUseUnknown selects the indexes of those whose own ID the screener has not decided
   */
  void startLookups(
      OrderRequest[] requests, int lookupCount, IntPredicate ownUseUnknown, long releasedCount) {
    prepareWindow(requests);
    // A flag only counts for a key without a known user.
    keys.setFlushDeferred(isFlushed(releasedCount));
    preloader.findUnusedIdsAmong(requests, lookupCount, ownUseUnknown, unusedFlags);
    keys.setFlushDeferred(false);
  }

  /** As {@link #addRequest}, for a screened request. It only ever waits for a search. */
  boolean addLookup(int index, OrderRequest request, KeyUses uses, long releasedCount) {
    keys.setFlushDeferred(
        isFlushed(Math.max(releasedCount, Math.max(uses.ownUser, uses.originalUser))));
    boolean resolved = resolveLookup(request, uses, uses.ownIdNew || unusedFlags[index]);
    keys.setFlushDeferred(false);
    if (!resolved) {
      return false;
    }
    duplicates.releaseSearches(request);
    addedCount++;
    if (verdict.hasOwnUse(OwnUse.REPEAT)) {
      retention.onRetry();
    }
    verdicts.addVerdict(verdict);
    return true;
  }

  /** As {@link #prefetchRequest}, for a screened request. */
  void prefetchLookup(int index, OrderRequest request, KeyUses uses) {
    if (uses.ownUse == null) {
      prefetchIds(
          request, uses.ownIdNew || unusedFlags[index], uses.ownCarrier, uses.originalCarrier);
    }
  }

  /** Adds a screened request with a new ID, which names that of an earlier request. */
  void addReference(int distance) {
    addedCount++;
    verdict.setOwnUse(OwnUse.NEW);
    verdict.setOriginalUse(OriginalUse.REFERENCE);
    verdict.distance = distance;
    verdicts.addVerdict(verdict);
  }

  /** Gives the default verdict to those of the first {@code endCount} requests that have none. */
  void addDefaults(long endCount) {
    duplicates.addSearchCredit((int) (endCount - addedCount));
    verdicts.addDefaults((int) (endCount - addedCount));
    addedCount = endCount;
  }

  /** Returns the size of the open entry's verdicts. */
  public int getLength() {
    return verdicts.getLength();
  }

  /** Ends the open entry, and writes its verdicts with their length. */
  public void finishEntry(ByteWriter entry) {
    verdicts.drainVerdicts(entry);
    entryEnds.addLong(addedCount);
  }

  /** Notes that the oldest finished entry has been applied, at the log's time {@code timeUs}. */
  public void onEntryApplied(long timeUs) {
    long earlierCount = appliedCount;
    appliedCount = entryEnds.removeLong();
    duplicates.setTime(timeUs);
    retention.onEntryApplied(timeUs, appliedCount);
    long expiredCount = retention.getExpiredCount();
    RecentResults results = duplicates.getRecentResults();
    for (long number = Math.max(earlierCount, expiredCount) + 1; number <= appliedCount; number++) {
      latestRequests.setResult(number, results.getResult(appliedCount + 1 - number));
    }
    if (!screening) {
      releaseRequests();
    }
  }

  /** Frees the tables that a backlog has enlarged, unless a request is in flight. */
  public void releaseTables() {
    if (!screening && getKeyedCount() == appliedCount) {
      screener = null;
      latestRequests.releaseAll();
      inFlightKeys.releaseAll(appliedCount);
    }
  }

  /** May be called while another thread screens. */
  public long estimateHeapBytes() {
    long boundsBytes = screener == null ? 0 : screener.getBounds().estimateHeapBytes();
    return latestRequests.estimateHeapBytes() + inFlightKeys.estimateHeapBytes() + boundsBytes;
  }

  private void releaseRequests() {
    long expiredCount =
        Math.min(
            retention.getExpiredCount(), appliedCount - (screener == null ? 0 : maxDistance / 2));
    latestRequests.releaseRequests(expiredCount);
    // The keys since a prefetch show whether its result is outdated.
    long unneededCount = appliedCount;
    for (int index = prefetchedQueues.size() - 1; index >= 0; index--) {
      PrefetchedRequests prefetched = prefetchedQueues.get(index);
      if (prefetched.getCount() == 0) {
        prefetchedQueues.remove(index);
      } else {
        unneededCount = Math.min(unneededCount, prefetched.getOldestAppliedCount());
      }
    }
    unneededCount = Math.max(unneededCount, appliedCount - maxDistance);
    inFlightKeys.releaseRequests(Math.min(unneededCount, expiredCount), getKeyedCount());
  }

  /** Captures at least the keys that {@link #inFlightKeys} lacks. */
  private @Nullable CapturedKeys captureReleasedKeys() {
    long releasedCount = inFlightKeys.getReleasedCount();
    if (Math.max(releasedCount, outdatedCount) > storedCount) {
      keys.setFlushDeferred(isFlushed(releasedCount));
      keys.flushIfAny();
      keys.setFlushDeferred(false);
    }
    return keys.captureKeys();
  }

  /** Returns the number of requests whose keys have been added. */
  private long getKeyedCount() {
    return Math.max(addedCount, screenedCount);
  }

  private void checkDays() {
    if (!dayEnds.equals(days.getDayEnds()) || !hasher.equals(duplicates.getHasher())) {
      hasher = duplicates.getHasher();
      dayEnds = days.getDayEnds();
      outdatedCount = getKeyedCount();
    }
  }

  private void prepareWindow(OrderRequest[] requests) {
    checkDays();
    if (unusedFlags.length < requests.length) {
      hashes = new long[2 * requests.length];
      unusedFlags = new boolean[requests.length];
    }
    duplicates.onAdmission();
  }

  /** Returns whether every key that the first {@code count} requests may use has been lent. */
  private boolean isFlushed(long count) {
    // A request under earlier days can use an ID of which inFlightKeys does not know.
    return Math.max(count, outdatedCount) <= flushedCount;
  }

  private boolean resolveLookup(OrderRequest request, KeyUses uses, boolean isUnused) {
    verdict.setDefault();
    if (appliedCount < outdatedCount) {
      verdict.setUnresolved();
      return true;
    }
    if (uses.ownUse != null) {
      duplicates.setRepeat(request, uses.ownUse, verdict);
      return true;
    }
    if (!resolveOwnId(request, uses.ownUser, uses.ownCarrier, isUnused)) {
      return false;
    }
    if (uses.originalUser == KeyUses.REFERABLE && verdict.hasOwnUse(OwnUse.NEW)) {
      verdict.setOriginalUse(OriginalUse.REFERENCE);
      verdict.distance = (int) getDistance(uses.originalCarrier);
      return true;
    }
    // The ended IDs spare a second cancel of an order the flush, which would take in the first.
    return !needsOriginalLookup(request)
        || (!isFlushed(uses.originalUser)
            && dayEnds.isOfOpenDay(request)
            && duplicates.hasEndedOriginal(request))
        || resolveOriginalId(request, uses.originalUser, uses.originalCarrier);
  }

  /** Queues the searches for the request's IDs, and returns whether it has the default verdict. */
  private boolean prefetchIds(
      OrderRequest request, boolean isUnused, long ownCarrier, long originalCarrier) {
    // Most requests whose own ID is not known to be new are repeats, whose original does not
    // matter.
    return !isKnownCarrier(ownCarrier)
        && (isUnused
            || (duplicates.resolveOwnId(request, Caller.PREFETCH, verdict)
                && verdict.hasOwnUse(OwnUse.NEW)))
        && (!needsOriginalLookup(request)
            || (!isKnownCarrier(originalCarrier)
                && duplicates.findOriginalUse(request, Caller.PREFETCH) == OriginalUse.USED
                && dayEnds.isOfOpenDay(request)));
  }

  /** Returns whether the request's prefetch found the default verdict, and that still holds. */
  private boolean isStillDefault(long ownHash, PrefetchedRequests prefetched) {
    // An original ID stays used, but any later request could have used the own one.
    long count = prefetched.getCountAtDefaultVerdict();
    return count >= Math.max(outdatedCount + 1, inFlightKeys.getReleasedCount())
        && count >= inFlightKeys.getUser(ownHash);
  }

  private boolean resolveOwnKey(OrderRequest request, long hash, boolean isUnused) {
    long user = inFlightKeys.getUser(hash);
    return (user == InFlightKeys.NO_REQUEST && isUnused)
        || resolveOwnId(request, user, inFlightKeys.getCarrier(hash), isUnused);
  }

  private boolean resolveOriginalKey(OrderRequest request, long hash) {
    return resolveOriginalId(request, inFlightKeys.getUser(hash), inFlightKeys.getCarrier(hash));
  }

  /** Sets the own use of the default {@link #verdict}, or returns false if the request waits. */
  private boolean resolveOwnId(OrderRequest request, long user, long carrier, boolean isUnused) {
    if (user == InFlightKeys.NO_REQUEST) {
      return isUnused || duplicates.resolveOwnId(request, Caller.ADMISSION, verdict);
    }
    if (hasResult(carrier) && latestRequests.isEqual(carrier, request)) {
      verdict.setEqualRepeat(request, latestRequests.getResult(carrier), dayEnds);
      return true;
    }
    if (carrier <= appliedCount) {
      if (!duplicates.resolveOwnId(request, Caller.ADMISSION, verdict)) {
        return false;
      }
      // No request in flight can add a second use to the open day.
      if (user <= appliedCount
          || (verdict.hasOwnUse(OwnUse.REPEAT) && verdict.day == days.getOpenDay())) {
        return true;
      }
    } else if (canReferTo(carrier) && latestRequests.isEqual(carrier, request)) {
      verdict.setOwnUse(OwnUse.REFERENCE);
      verdict.distance = (int) getDistance(carrier);
      return true;
    }
    verdict.setOwnUse(OwnUse.UNRESOLVED);
    return canLeaveUnresolved(user, carrier);
  }

  /** As {@link #resolveOwnId}, for the original use. */
  private boolean resolveOriginalId(OrderRequest request, long user, long carrier) {
    if (verdict.hasOwnUse(OwnUse.REPEAT) || verdict.hasOwnUse(OwnUse.REFERENCE)) {
      verdict.setOriginalUse(OriginalUse.UNRESOLVED);
      return true;
    }
    boolean ofOpenDay = days.getDayEnds().isOfOpenDay(request);
    ClientOrderId id = request.getOriginalClientOrderId();
    if (ofOpenDay && hasResult(carrier) && latestRequests.hasOwnKey(carrier, request, id)) {
      return true;
    }
    if (carrier <= appliedCount) {
      OriginalUse use = duplicates.findOriginalUse(request, Caller.ADMISSION);
      if (use == OriginalUse.USED && ofOpenDay) {
        return true;
      }
      if (use == OriginalUse.UNRESOLVED || user <= appliedCount) {
        verdict.setOriginalUse(use);
        return use != OriginalUse.UNRESOLVED;
      }
    } else if (ofOpenDay && canReferTo(carrier) && latestRequests.hasOwnKey(carrier, request, id)) {
      verdict.setOriginalUse(OriginalUse.REFERENCE);
      verdict.distance = (int) getDistance(carrier);
      return true;
    }
    verdict.setOriginalUse(OriginalUse.UNRESOLVED);
    return canLeaveUnresolved(user, carrier);
  }

  private void addOwnKey(long ownHash) {
    // A repeat has no result of its own to refer to.
    long carrier = addedCount - (verdict.hasOwnUse(OwnUse.REFERENCE) ? verdict.distance : 0);
    inFlightKeys.addKey(ownHash, addedCount, carrier);
  }

  private boolean mayUseUpOriginal() {
    return !verdict.hasOwnUse(OwnUse.REPEAT) && !verdict.hasOriginalUse(OriginalUse.USED);
  }

  /** Returns whether a retained request is known to have used its ID on the open day. */
  private boolean hasResult(long number) {
    return number > outdatedCount && latestRequests.getResult(number) != RecentResults.NO_RESULT;
  }

  private boolean isKnownCarrier(long carrier) {
    return carrier > appliedCount || hasResult(carrier);
  }

  private long getDistance(long requestNumber) {
    return addedCount + 1 - requestNumber;
  }

  private boolean canReferTo(long carrier) {
    return referencesEnabled && getDistance(carrier) <= maxDistance;
  }

  /**
   * An older use could have left memory when the replicas look for it. A screened request cannot
   * wait for that use, which may be in its own entry.
   */
  private boolean canLeaveUnresolved(long user, long carrier) {
    return addedCount < screenedCount
        || getDistance(carrier > appliedCount ? carrier : user) <= maxUnresolvedDistance;
  }

  private boolean needsOriginalLookup(OrderRequest request) {
    return request.hasOriginalId()
        && !(originalLive.test(request) && days.getDayEnds().isOfOpenDay(request));
  }

  private long hashId(OrderRequest request, ClientOrderId id) {
    return hasher.hashKey(request.getFirm(), request.getInstrumentId(), id);
  }
}
