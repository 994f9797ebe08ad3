package com.rivanne.history;

import static com.rivanne.history.InFlightKeys.NO_REQUEST;

import com.rivanne.history.ScreenedRequests.KeyUses;
import com.rivanne.history.index.MemoryKeyHasher;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a leader's duplicate detection that another thread can run while the shard applies
 * entries. It adds each request to the tables of the requests in flight, decides those with a new
 * ID that name no order or a recent one, and lists the others for the {@link VerdictWriter}. An ID
 * is known to be new if it rises, or if neither those tables nor the {@link CapturedKeys} have it.
 * It also runs the searches for old retries that those keys allow.
 *
 * <p>One thread owns it and those tables from {@link VerdictWriter#startScreening} to {@link
 * VerdictWriter#finishScreening}, and the shard's event loop at all other times.
 */
public final class KeyScreener {
  private final InFlightKeys inFlightKeys;
  private final LatestRequests latestRequests;
  private final int maxDistance;
  private final KeyUses uses = new KeyUses();
  private final IdBounds bounds = new IdBounds();
  private final CapturedKeySearcher searcher = new CapturedKeySearcher();
  // The applied state's highest IDs, until the bounds include them.
  private @Nullable Supplier<FirmIdTable> appliedIds;
  private ScreenedRequests screened = new ScreenedRequests();
  private MemoryKeyHasher hasher;
  private DayEnds dayEnds = DayEnds.NONE;
  private long requestCount;

  // For each request of the window: the hashes of its keys, and the arguments of preloadBounds.
  private long[] hashes = {};
  private long[] originalHashes = {};
  private int[] firms = {};
  private int[] textFirms = {};
  // Whether its own ID rises, and whether it does or no released request has used it.
  private boolean[] risingFlags = {};
  private boolean[] unusedFlags = {};
  private int originalIndex;

  // Only written, so that the compiler cannot remove the loads that preload.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  KeyScreener(
      InFlightKeys inFlightKeys,
      LatestRequests latestRequests,
      MemoryKeyHasher hasher,
      int maxDistance) {
    this.inFlightKeys = inFlightKeys;
    this.latestRequests = latestRequests;
    this.hasher = hasher;
    this.maxDistance = maxDistance;
  }

  /** The bounds must get every request that is admitted without this screener. */
  IdBounds getBounds() {
    return bounds;
  }

  /** {@code highestIds} must cover all requests that the bounds have not got. */
  void setAppliedIds(Supplier<FirmIdTable> highestIds) {
    appliedIds = highestIds;
  }

  /**
   * Lists the next requests in {@code target}, which is empty.
   *
   * @param releasedKeys has every used key that the table of the requests in flight lacks
   */
  void startRequests(
      ScreenedRequests target,
      MemoryKeyHasher newHasher,
      DayEnds newDayEnds,
      @Nullable CapturedKeys releasedKeys) {
    searcher.setKeys(releasedKeys);
    screened = target;
    requestCount = target.getPrecedingCount();
    hasher = newHasher;
    dayEnds = newDayEnds;
  }

  /** Returns the number of the last request that was screened. */
  long getRequestCount() {
    return requestCount;
  }

  /**
   * Screens the next {@code count} requests of the log.
   *
   * @param recordOffsets for each request, what {@link ScreenedRequests#getLookupOffset} returns
   */
  public void screenRequests(OrderRequest[] requests, int[] recordOffsets, int count) {
    if (appliedIds != null) {
      bounds.addTable(appliedIds.get());
      appliedIds = null;
    }
    preloadWindow(requests, count);
    flagUnusedIds(requests, count);
    originalIndex = 0;
    for (int index = 0; index < count; index++) {
      OrderRequest request = requests[index];
      boolean isNew =
          risingFlags[index]
              || (unusedFlags[index] && inFlightKeys.getUser(hashes[index]) == NO_REQUEST);
      if (isNew && !request.hasOriginalId()) {
        addRequest(request, hashes[index], requestCount + 1);
      } else {
        screenOtherRequest(request, hashes[index], isNew, recordOffsets[index]);
      }
    }
  }

  private void flagUnusedIds(OrderRequest[] requests, int count) {
    for (int index = 0; index < count; index++) {
      risingFlags[index] = bounds.addRequest(requests[index]);
    }
    System.arraycopy(risingFlags, 0, unusedFlags, 0, count);
    searcher.flagUnusedIds(requests, count, unusedFlags);
  }

  private void preloadWindow(OrderRequest[] requests, int count) {
    if (hashes.length < count) {
      hashes = new long[requests.length];
      originalHashes = new long[requests.length];
      firms = new int[requests.length];
      textFirms = new int[requests.length];
      risingFlags = new boolean[requests.length];
      unusedFlags = new boolean[requests.length];
    }
    int originalCount = 0;
    for (int index = 0; index < count; index++) {
      OrderRequest request = requests[index];
      ClientOrderId id = request.getClientOrderId();
      hashes[index] = hasher.hashKey(request.getFirm(), request.getInstrumentId(), id);
      firms[index] = request.getFirm();
      textFirms[index] = request.getFirm() & (-id.getTextLength() >> (Integer.SIZE - 1));
      originalHashes[originalCount] = index;
      originalCount += request.countOriginalIds();
    }
    for (int index = 0; index < originalCount; index++) {
      OrderRequest request = requests[(int) originalHashes[index]];
      originalHashes[index] =
          hasher.hashKey(
              request.getFirm(), request.getInstrumentId(), request.getOriginalClientOrderId());
    }
    inFlightKeys.preloadHashes(originalHashes, originalCount);
    inFlightKeys.preloadHashes(hashes, count);
    loadSink = bounds.preloadBounds(firms, textFirms, count);
    for (int index = 0; index < originalCount; index++) {
      latestRequests.preloadRequest(inFlightKeys.guessUser(originalHashes[index]));
    }
  }

  private void screenOtherRequest(
      OrderRequest request, long ownHash, boolean isNew, int recordOffset) {
    long number = requestCount + 1;
    uses.ownUser = isNew ? NO_REQUEST : inFlightKeys.getUser(ownHash);
    uses.ownIdNew = isNew;
    uses.ownUse =
        isNew || uses.ownUser != NO_REQUEST ? null : searcher.findOwnUse(request, dayEnds);
    uses.ownCarrier = uses.ownUser == NO_REQUEST ? NO_REQUEST : inFlightKeys.getCarrier(ownHash);
    // A repeat has no result of its own to refer to.
    long ownCarrier =
        isRetained(uses.ownCarrier) && latestRequests.isEqual(uses.ownCarrier, request)
            ? uses.ownCarrier
            : number;
    if (!request.hasOriginalId()) {
      uses.originalUser = NO_REQUEST;
      screened.addLookup(number, recordOffset, uses);
      addRequest(request, ownHash, ownCarrier);
      return;
    }
    ClientOrderId originalId = request.getOriginalClientOrderId();
    long originalHash = originalHashes[originalIndex++];
    long carrier = inFlightKeys.getCarrier(originalHash);
    boolean referable =
        uses.ownUser == NO_REQUEST
            && isRetained(carrier)
            && number - carrier <= maxDistance
            && dayEnds.isOfOpenDay(request)
            && latestRequests.hasOwnKey(carrier, request, originalId);
    if (isNew && referable) {
      screened.addReference(number, carrier);
    } else {
      uses.originalUser = referable ? KeyUses.REFERABLE : inFlightKeys.getUser(originalHash);
      uses.originalCarrier = carrier;
      screened.addLookup(number, recordOffset, uses);
    }
    addRequest(request, ownHash, ownCarrier);
    if (request.getAction() == Action.CANCEL) {
      inFlightKeys.addKey(originalHash, number, carrier);
    }
  }

  private void addRequest(OrderRequest request, long ownHash, long carrier) {
    latestRequests.addRequest(request);
    inFlightKeys.addKey(ownHash, ++requestCount, carrier);
  }

  private boolean isRetained(long number) {
    return number > latestRequests.getReleasedCount();
  }
}
