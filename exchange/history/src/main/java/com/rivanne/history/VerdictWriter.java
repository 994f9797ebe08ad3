package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.DuplicateDetector.Caller;
import com.rivanne.history.Verdict.OriginalUse;
import com.rivanne.history.Verdict.OwnUse;
import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayQueue;

/**
 * Looks requests up on a leader before they enter the log, so that no replica has to when it
 * applies them. It must see every request between the applied state and the end of the log, in
 * order. Owned by the shard's event loop.
 *
 * <p>A verdict holds until its request is applied unless an earlier request in flight uses the same
 * ID, or a day is closed or archived. The first leaves the ID unresolved, if possible with a
 * reference to that request. The second leaves the entry unresolved.
 *
 * <pre>
 * verdicts = openDay archivedDay (precedingDefaultCount verdict)*
 * </pre>
 */
public final class VerdictWriter {
  private final DuplicateDetector duplicates;
  private final HistoryDays days;
  private final KeyHasher hasher;
  private final int maxDistance;
  private final int maxUnresolvedDistance;
  private final InFlightKeys inFlightKeys = new InFlightKeys();
  private final InFlightRequests inFlightRequests = new InFlightRequests();
  // The value of addedCount at the end of each unapplied entry.
  private final LongArrayQueue entryEnds = new LongArrayQueue();
  // Includes all that are not empty.
  private final List<PrefetchedRequests> prefetchedQueues = new ArrayList<>();
  private final Verdict verdict = new Verdict();
  private long addedCount;
  private long appliedCount;
  private boolean referencesEnabled;
  // For each request of the window, the hash of its own and then of its original key.
  private long[] hashes = {};

  // Of the open entry.
  private final ByteWriter verdicts = new ByteWriter();
  private int defaultCount;

  VerdictWriter(DuplicateDetector duplicates, HistoryDays days, HistoryConfig config) {
    this.duplicates = duplicates;
    this.days = days;
    hasher = new KeyHasher(config.layout().hashSeed());
    maxDistance = config.getCachedSequenceCount();
    // Fills take sequences too.
    maxUnresolvedDistance = config.getCachedSequenceCount() / 4;
  }

  /** Starts to write the references of cluster version 3. Idempotent. */
  public void enableReferences() {
    referencesEnabled = true;
  }

  /** Starts a window: the requests that the following calls identify by their indexes. */
  public void startWindow(OrderRequest[] requests, int requestCount) {
    if (hashes.length < 2 * requestCount) {
      hashes = new long[2 * requests.length];
    }
    for (int index = 0; index < requestCount; index++) {
      OrderRequest request = requests[index];
      long ownHash = hashId(request, request.getClientOrderId());
      hashes[2 * index] = ownHash;
      hashes[2 * index + 1] =
          request.hasOriginalId() ? hashId(request, request.getOriginalClientOrderId()) : ownHash;
    }
    inFlightKeys.preloadHashes(hashes, 2 * requestCount);
  }

  /**
   * Adds the verdict of the open entry's next request.
   *
   * @param originalLive whether the applied state has a live order with the request's original ID
   * @param prefetched is empty, or starts with this request
   * @return false if nothing was added, and the call must be repeated after a search has finished
   *     or an entry has been applied
   */
  public boolean addRequest(
      int index, OrderRequest request, boolean originalLive, PrefetchedRequests prefetched) {
    long ownHash = hashes[2 * index];
    long originalHash = hashes[2 * index + 1];
    if (!verdict.isDefault()) {
      verdict.setDefault();
    }
    if (!resolveOwnId(request, ownHash, prefetched)
        || (needsOriginalLookup(request, originalLive)
            && !resolveOriginalId(request, originalHash))) {
      return false;
    }
    prefetched.removeFirstIfAny();
    duplicates.releaseSearches(ownHash);
    duplicates.releaseSearches(originalHash);
    inFlightRequests.addRequest(request);
    addedCount++;
    if (verdict.ownUse != OwnUse.REPEAT) {
      addKeys(request, ownHash, originalHash);
    }
    writeVerdict();
    return true;
  }

  /**
   * Queues the searches that a later {@link #addRequest} will probably need, and appends the
   * request to {@code prefetched}.
   */
  public void prefetchRequest(
      int index, OrderRequest request, boolean originalLive, PrefetchedRequests prefetched) {
    if (prefetched.getCount() == 0 && !prefetchedQueues.contains(prefetched)) {
      prefetchedQueues.add(prefetched);
    }
    boolean hasNewId =
        inFlightKeys.getCarrier(hashes[2 * index]) <= appliedCount
            && duplicates.resolveOwnId(request, Caller.PREFETCH, verdict)
            && verdict.ownUse == OwnUse.NEW;
    prefetched.addRequest(appliedCount, hasNewId);
    // Most other requests are repeats, whose original ID does not matter.
    if (hasNewId
        && needsOriginalLookup(request, originalLive)
        && inFlightKeys.getCarrier(hashes[2 * index + 1]) <= appliedCount) {
      duplicates.findOriginalUse(request, Caller.PREFETCH);
    }
  }

  /** Returns whether there is room for more searches of {@link #prefetchRequest}. */
  public boolean canPrefetch() {
    return duplicates.canPrefetch();
  }

  /** Forgets all searches, because the requests that would release them will never be added. */
  public void discardPrefetches() {
    duplicates.discardSearches();
  }

  /** Returns the size of the open entry's verdicts. */
  public int getLength() {
    return verdicts.getLength();
  }

  /** Ends the open entry, and writes its verdicts with their length. */
  public void finishEntry(ByteWriter entry) {
    beginVerdicts();
    entry.writeVarInt(verdicts.getLength());
    entry.writeBytes(verdicts);
    verdicts.clear();
    defaultCount = 0;
    entryEnds.addLong(addedCount);
  }

  /** Notes that the oldest finished entry has been applied. */
  public void onEntryApplied() {
    appliedCount = entryEnds.removeLong();
    inFlightRequests.releaseRequests(appliedCount);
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
    inFlightKeys.releaseRequests(Math.max(unneededCount, appliedCount - maxDistance), addedCount);
  }

  /** Sets the own use of the default {@link #verdict}, or returns false if the request waits. */
  private boolean resolveOwnId(OrderRequest request, long hash, PrefetchedRequests prefetched) {
    long user = inFlightKeys.getUser(hash);
    if (user <= appliedCount) {
      return prefetched.getCountWithFirstIdNew() >= Math.max(user, inFlightKeys.getReleasedCount())
          || duplicates.resolveOwnId(request, Caller.ADMISSION, verdict);
    }
    long carrier = inFlightKeys.getCarrier(hash);
    if (carrier <= appliedCount) {
      if (!duplicates.resolveOwnId(request, Caller.ADMISSION, verdict)) {
        return false;
      }
      // No request in flight can add a second use to the open day.
      if (verdict.ownUse == OwnUse.REPEAT && verdict.day == days.getOpenDay()) {
        return true;
      }
    } else if (canReferTo(carrier) && inFlightRequests.isEqual(carrier, request)) {
      verdict.ownUse = OwnUse.REFERENCE;
      verdict.distance = (int) getDistance(carrier);
      return true;
    }
    verdict.ownUse = OwnUse.UNRESOLVED;
    return canLeaveUnresolved(user, carrier);
  }

  /** As {@link #resolveOwnId}, for the original use. */
  private boolean resolveOriginalId(OrderRequest request, long hash) {
    if (verdict.ownUse == OwnUse.REPEAT || verdict.ownUse == OwnUse.REFERENCE) {
      verdict.originalUse = OriginalUse.UNRESOLVED;
      return true;
    }
    long user = inFlightKeys.getUser(hash);
    long carrier = inFlightKeys.getCarrier(hash);
    boolean ofOpenDay = days.getDayEnds().isOfOpenDay(request);
    if (carrier <= appliedCount) {
      OriginalUse use = duplicates.findOriginalUse(request, Caller.ADMISSION);
      if (use == OriginalUse.USED && ofOpenDay) {
        return true;
      }
      if (use == OriginalUse.UNRESOLVED || user <= appliedCount) {
        verdict.originalUse = use;
        return use != OriginalUse.UNRESOLVED;
      }
    } else if (ofOpenDay
        && canReferTo(carrier)
        && inFlightRequests.hasOwnKey(carrier, request, request.getOriginalClientOrderId())) {
      verdict.originalUse = OriginalUse.REFERENCE;
      verdict.distance = (int) getDistance(carrier);
      return true;
    }
    verdict.originalUse = OriginalUse.UNRESOLVED;
    return canLeaveUnresolved(user, carrier);
  }

  private void addKeys(OrderRequest request, long ownHash, long originalHash) {
    // A repeat has no result of its own to refer to.
    long carrier = addedCount - (verdict.ownUse == OwnUse.REFERENCE ? verdict.distance : 0);
    inFlightKeys.addKey(ownHash, addedCount, carrier);
    if (verdict.originalUse != OriginalUse.USED && request.getAction() == Action.CANCEL) {
      inFlightKeys.addKey(originalHash, addedCount, inFlightKeys.getCarrier(originalHash));
    }
  }

  private long getDistance(long requestNumber) {
    return addedCount + 1 - requestNumber;
  }

  private boolean canReferTo(long carrier) {
    return referencesEnabled && getDistance(carrier) <= maxDistance;
  }

  /** An older use could have left memory when the replicas look for it. */
  private boolean canLeaveUnresolved(long user, long carrier) {
    return getDistance(carrier > appliedCount ? carrier : user) <= maxUnresolvedDistance;
  }

  private boolean needsOriginalLookup(OrderRequest request, boolean originalLive) {
    return request.hasOriginalId() && !(originalLive && days.getDayEnds().isOfOpenDay(request));
  }

  private void writeVerdict() {
    beginVerdicts();
    if (verdict.isDefault()) {
      defaultCount++;
      return;
    }
    verdicts.writeVarInt(defaultCount);
    verdict.writeTo(verdicts);
    defaultCount = 0;
  }

  /** Days only advance, so those of the first verdict show whether any is outdated. */
  private void beginVerdicts() {
    if (verdicts.isEmpty()) {
      verdicts.writeVarInt(days.getOpenDay());
      verdicts.writeVarInt(days.getArchivedDay());
    }
  }

  private long hashId(OrderRequest request, ClientOrderId id) {
    return hasher.hashRequestKey(request.getFirm(), request.getInstrumentId(), id);
  }
}
