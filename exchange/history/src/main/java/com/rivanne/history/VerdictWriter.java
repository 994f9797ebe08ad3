package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.DuplicateDetector.Caller;
import com.rivanne.history.Verdict.OriginalUse;
import com.rivanne.history.Verdict.OwnUse;
import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import org.agrona.collections.LongArrayQueue;

/**
 * Looks requests up on a leader before they enter the log, so that no replica has to when it
 * applies them. It must see every request between the applied state and the end of the log, in
 * order. Owned by the shard's event loop.
 *
 * <p>A verdict holds until its request is applied unless an earlier request in flight uses the same
 * ID, or a day is closed or archived. The first leaves the ID unresolved, and the second the entry.
 *
 * <pre>
 * verdicts = openDay archivedDay (precedingDefaultCount verdict)*
 * </pre>
 */
public final class VerdictWriter {
  private final DuplicateDetector duplicates;
  private final HistoryDays days;
  private final KeyHasher hasher;
  private final int maxUnresolvedAge;

  private final InFlightKeys inFlightKeys = new InFlightKeys();
  // The number of keys that had been added at the end of each unapplied entry.
  private final LongArrayQueue entryEnds = new LongArrayQueue();
  private final Verdict verdict = new Verdict();

  // Of the open entry.
  private final ByteWriter verdicts = new ByteWriter();
  private int defaultCount;

  VerdictWriter(DuplicateDetector duplicates, HistoryDays days, HistoryConfig config) {
    this.duplicates = duplicates;
    this.days = days;
    hasher = new KeyHasher(config.layout().hashSeed());
    // A quarter of the sequences in memory, because fills take sequences too.
    maxUnresolvedAge = config.cachedBlockCount() << config.layout().sequencesPerBlockLog2() >> 2;
  }

  /**
   * Adds the verdict of the open entry's next request.
   *
   * @param originalLive whether the applied state has a live order with the request's original ID
   * @return false if nothing was added, and the call must be repeated after a search has finished
   *     or an entry has been applied
   */
  public boolean addRequest(OrderRequest request, boolean originalLive) {
    long ownHash = hashId(request, request.getClientOrderId());
    if (!resolveRequest(request, ownHash, originalLive)) {
      return false;
    }
    duplicates.releaseSearches(request);
    if (verdict.ownUse != OwnUse.REPEAT) {
      inFlightKeys.addKey(ownHash);
      if (verdict.originalUse != OriginalUse.USED && request.getAction() == Action.CANCEL) {
        inFlightKeys.addKey(hashId(request, request.getOriginalClientOrderId()));
      }
    }
    writeVerdict();
    return true;
  }

  /** Queues the searches that a later {@link #addRequest} will probably need. */
  public void prefetchRequest(OrderRequest request, boolean originalLive) {
    if (getAge(request, request.getClientOrderId()) == InFlightKeys.NOT_IN_FLIGHT
        && (!duplicates.resolveOwnId(request, Caller.PREFETCH, verdict)
            || verdict.ownUse == OwnUse.REPEAT)) {
      // Most such requests are repeats, whose original ID does not matter.
      return;
    }
    if (needsOriginalLookup(request, originalLive)
        && getAge(request, request.getOriginalClientOrderId()) == InFlightKeys.NOT_IN_FLIGHT) {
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
    entryEnds.addLong(inFlightKeys.getAddedCount());
  }

  /** Notes that the oldest finished entry has been applied. */
  public void onEntryApplied() {
    inFlightKeys.releaseKeys(entryEnds.removeLong());
  }

  private boolean resolveRequest(OrderRequest request, long ownHash, boolean originalLive) {
    if (!verdict.isDefault()) {
      verdict.setDefault();
    }
    long ownAge = inFlightKeys.getAge(ownHash);
    if (ownAge != InFlightKeys.NOT_IN_FLIGHT) {
      verdict.ownUse = OwnUse.UNRESOLVED;
    } else if (!duplicates.resolveOwnId(request, Caller.ADMISSION, verdict)) {
      return false;
    }
    long originalAge = InFlightKeys.NOT_IN_FLIGHT;
    if (verdict.ownUse != OwnUse.REPEAT && needsOriginalLookup(request, originalLive)) {
      originalAge = getAge(request, request.getOriginalClientOrderId());
      if (originalAge != InFlightKeys.NOT_IN_FLIGHT) {
        verdict.originalUse = OriginalUse.UNRESOLVED;
      } else {
        verdict.originalUse = duplicates.findOriginalUse(request, Caller.ADMISSION);
        if (verdict.originalUse == OriginalUse.UNRESOLVED) {
          return false;
        }
      }
    }
    // An older use could have left memory when the replicas look for it.
    return Math.max(ownAge, originalAge) <= maxUnresolvedAge;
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

  private long getAge(OrderRequest request, ClientOrderId id) {
    return inFlightKeys.getAge(hashId(request, id));
  }

  private long hashId(OrderRequest request, ClientOrderId id) {
    return hasher.hashRequestKey(request.getFirm(), request.getInstrumentId(), id);
  }
}
