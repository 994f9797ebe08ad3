package com.rivanne.client;

import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReferenceRejection;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of submission while a request waits in {@link UnlistedRequests}, where it has no
 * shard and no sequence. A mass cancel of all instruments waits behind it, and every later request
 * behind that mass cancel. Owned by the session's event loop.
 */
final class HeldRequests {
  private final ClientSession session;
  private final RequestRouter router;
  private final SessionListener listener;
  private final ArrayDeque<HeldRequest> queue = new ArrayDeque<>(0);
  // Of the unlisted requests that ended without a final result. Empty without strictOrder.
  private final Set<String> undecidedSymbols = new HashSet<>();
  private final Set<Integer> undecidedIds = new HashSet<>();
  // The elements of the queue that wait in UnlistedRequests.
  private int unlistedCount;
  private boolean releasing;
  private BiFunction<ReferenceData, String, String> symbolResolver = (listing, symbol) -> symbol;
  // The listing by which undecidedSymbols were last resolved.
  private long resolvedDigest;

  HeldRequests(ClientSession session, RequestRouter router, SessionListener listener) {
    this.session = session;
    this.router = router;
    this.listener = listener;
  }

  /** Implements {@link RivanneClient#setSymbolResolver}. */
  void setSymbolResolver(BiFunction<ReferenceData, String, String> resolver) {
    symbolResolver = resolver;
  }

  int getRequestCount() {
    return queue.size();
  }

  /** Returns whether a request for a listed instrument must wait. */
  boolean blocksListedRequests() {
    // A callback can submit a request after a listing has arrived, but before its requests leave.
    return queue.size() > unlistedCount
        || (unlistedCount > 0 && session.getUnlistedRequests().isListingChangePending());
  }

  /** Implements {@link ClientSession#submitRequest}. */
  @Nullable Reason submitRequest(OrderRequest request, long correlationId) {
    int shard = getListing().findShard(request);
    if (shard < 0) {
      return submitUnlistedRequest(request, null, correlationId);
    }
    if (queue.isEmpty() || session.isClosed() || !(blocksListedRequests() || isWildcard(request))) {
      return routeRequest(request, shard, correlationId);
    }
    long capacityPerShard =
        Limits.getQueueCapacity(router.getOptions().maxPendingPerShard(), request);
    if (queue.size() - unlistedCount >= capacityPerShard * getListing().getShardCount()) {
      return router.recordRefusal(request, Reason.CLIENT_QUEUE_FULL);
    }
    HeldRequest held = new HeldRequest(request, null, correlationId);
    held.reason = Reason.NONE;
    queue.addLast(held);
    return null;
  }

  /** As {@link #submitRequest}. A {@code symbol} overrides the instrument ID of {@code request}. */
  @Nullable Reason submitUnlistedRequest(
      OrderRequest request, @Nullable String symbol, long correlationId) {
    HeldRequest held = new HeldRequest(request, symbol, correlationId);
    if (symbol != null && held.resolveShard(getListing()) >= 0) {
      return submitRequest(held.request, correlationId);
    }
    Reason refusal =
        session
            .getUnlistedRequests()
            .addRequest(
                logon -> held.resolveShard(logon.referenceData()) >= 0,
                ReferenceRejection.forUnlistedInstrument(request, symbol),
                reason -> onListingResult(held, reason));
    if (refusal == null) {
      queue.addLast(held);
      unlistedCount++;
    }
    return refusal;
  }

  /** Keeps the requests for {@code instrumentIds}, which have changed, from being sent. */
  void abandonInstruments(BitSet instrumentIds) {
    for (HeldRequest held : queue) {
      if (held.reason == Reason.NONE && instrumentIds.get(held.request.getInstrumentId())) {
        held.reason = router.recordRefusal(held.request, Reason.NO_GATEWAY);
      }
    }
  }

  private void onListingResult(HeldRequest held, Reason reason) {
    held.reason = reason;
    unlistedCount--;
    if (releasing) {
      return;
    }
    releasing = true;
    try {
      while (!queue.isEmpty() && queue.getFirst().reason != null) {
        releaseFirstRequest();
      }
    } finally {
      releasing = false;
    }
  }

  private void releaseFirstRequest() {
    HeldRequest held = queue.removeFirst();
    Reason result = Objects.requireNonNull(held.reason);
    if (result == Reason.NONE) {
      result = routeRequest(held.request, held.resolveShard(getListing()), held.correlationId);
    } else if (!result.getStatus().isFinal() && router.getOptions().strictOrder()) {
      if (held.symbol == null) {
        undecidedIds.add(held.request.getInstrumentId());
      } else {
        undecidedSymbols.add(symbolResolver.apply(getListing(), held.symbol));
      }
    }
    if (result != null) {
      session.recordEvent();
      listener.onResult(held.correlationId, result, OrderIds.NONE, 0);
    }
  }

  private @Nullable Reason routeRequest(OrderRequest request, int shard, long correlationId) {
    return followsUndecidedRequest(request)
        ? router.blockRequest(request, shard, session.getLogon())
        : router.submitRequest(request, shard, correlationId, session.getLogon());
  }

  private boolean followsUndecidedRequest(OrderRequest request) {
    return !(undecidedIds.isEmpty() && undecidedSymbols.isEmpty())
        && (isWildcard(request)
            || undecidedIds.contains(request.getInstrumentId())
            || hasUndecidedSymbol(request.getInstrumentId()));
  }

  private boolean hasUndecidedSymbol(int instrumentId) {
    ReferenceData listing = getListing();
    if (listing.getDigest() != resolvedDigest) {
      resolvedDigest = listing.getDigest();
      undecidedSymbols.addAll(
          undecidedSymbols.stream().map(symbol -> symbolResolver.apply(listing, symbol)).toList());
    }
    return undecidedSymbols.contains(listing.getSymbol(instrumentId));
  }

  private ReferenceData getListing() {
    return session.getLogon().referenceData();
  }

  private static boolean isWildcard(OrderRequest request) {
    return ReferenceData.getWildcardShard(request) >= 0;
  }

  private final class HeldRequest {
    private final OrderRequest request;
    private final @Nullable String symbol;
    private final long correlationId;
    // Null while the instrument is unlisted, NONE if the request is to be sent, or else its result.
    private @Nullable Reason reason;

    HeldRequest(OrderRequest request, @Nullable String symbol, long correlationId) {
      this.request = new OrderRequest().copyFrom(request);
      this.symbol = symbol;
      this.correlationId = correlationId;
    }

    /** Sets the ID of {@code symbol}. Returns -1 if {@code listing} lacks the instrument. */
    int resolveShard(ReferenceData listing) {
      if (symbol != null) {
        Instrument instrument = listing.findInstrument(symbolResolver.apply(listing, symbol));
        if (instrument == null) {
          return -1;
        }
        request.setInstrumentId(instrument.id());
      }
      return listing.findShard(request);
    }
  }
}
