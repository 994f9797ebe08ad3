package com.rivanne.client;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.protocol.wire.SubscribeMarketData;
import com.rivanne.transport.Connection;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A session's market data subscription across connections. Owned by the session's event loop. */
final class MarketStream {
  private final LoopResources resources;
  private final GatewayLink link;
  private final SessionListener listener;
  private final boolean omitsDepth;
  private final MarketEvent view = new MarketEvent();
  private final BitSet[] instrumentIdsByShard;
  private final long[] reportSequences;
  // The instruments that have had no snapshot since they were added. The shard's position can
  // precede their subscription, and the gateway sends the trades after it before the snapshot.
  private final BitSet awaitedSnapshotIds = new BitSet();
  // By instrument ID, the heartbeat whose answer ends the events of the instrument's earlier
  // subscriptions.
  private long[] startHeartbeats = {};
  // The rest of a frame, which outlasts its connection. The shard's position already includes it.
  private @Nullable MarketData deferredData;
  // The instruments whose events in deferredData belong to their current subscriptions.
  private final BitSet deferredInstrumentIds = new BitSet();

  MarketStream(
      LoopResources resources,
      GatewayLink link,
      int shardCount,
      boolean omitsDepth,
      SessionListener listener) {
    this.omitsDepth = omitsDepth;
    this.resources = resources;
    this.link = link;
    this.listener = listener;
    instrumentIdsByShard = createEmptySets(shardCount);
    reportSequences = new long[shardCount];
  }

  boolean omitsDepth() {
    return omitsDepth;
  }

  void setInstruments(Collection<Instrument> instruments) {
    BitSet[] selections = createEmptySets(instrumentIdsByShard.length);
    instruments.forEach(instrument -> selections[instrument.shard()].set(instrument.id()));
    for (int shard = 0; shard < selections.length; shard++) {
      if (instrumentIdsByShard[shard].isEmpty()) {
        reportSequences[shard] = Subscribe.FROM_NOW;
      }
      if (!selections[shard].equals(instrumentIdsByShard[shard])) {
        markAddedInstruments(shard, selections[shard]);
        instrumentIdsByShard[shard] = selections[shard];
        sendSubscription(shard);
      }
    }
  }

  /** Call only while the link is not logged on. */
  void removeInstruments(BitSet instrumentIds) {
    Arrays.stream(instrumentIdsByShard).forEach(selection -> selection.andNot(instrumentIds));
  }

  void resumeStream() {
    for (int shard = 0; shard < instrumentIdsByShard.length; shard++) {
      if (!instrumentIdsByShard[shard].isEmpty()) {
        sendSubscription(shard);
      }
    }
  }

  void onMarketData(MarketData data) {
    int shard = data.shard();
    if (shard >= reportSequences.length) {
      throw new MalformedDataException("unknown shard " + shard);
    }
    if (tryDeliverDeferredData()) {
      reportSequences[shard] = data.reportSequence();
      deliverEvents(data, /* deferred= */ false);
      if (deferredData != null) {
        link.deferDelivery(this::resumeDelivery);
      }
    } else {
      MarketData copy = data.copyEventsFrom(0);
      link.deferDelivery(() -> onMarketData(copy));
    }
  }

  private void resumeDelivery() {
    if (!tryDeliverDeferredData()) {
      link.deferDelivery(this::resumeDelivery);
    }
  }

  private boolean tryDeliverDeferredData() {
    MarketData data = deferredData;
    if (data != null) {
      deferredData = null;
      deliverEvents(data, /* deferred= */ true);
    }
    return deferredData == null;
  }

  private void deliverEvents(MarketData data, boolean deferred) {
    for (int index = 0; index < data.eventCount() && !link.isClosed(); index++) {
      if (link.isLoggedOn() && !link.shouldContinueFrame()) {
        deferredData = data.copyEventsFrom(index);
        if (!deferred) {
          deferredInstrumentIds.clear();
          instrumentIdsByShard[data.shard()].stream()
              .filter(this::hasStarted)
              .forEach(deferredInstrumentIds::set);
        }
        return;
      }
      resources.recordEvent();
      int instrumentId = data.getEvent(index, view).getInstrumentId();
      if (instrumentIdsByShard[data.shard()].get(instrumentId)
          && (deferred ? deferredInstrumentIds.get(instrumentId) : hasStarted(instrumentId))) {
        deliverEvent(instrumentId);
      }
    }
  }

  private void deliverEvent(int instrumentId) {
    if (view.getKind() == MarketEvent.Kind.SNAPSHOT_START) {
      awaitedSnapshotIds.clear(instrumentId);
    }
    if (!awaitedSnapshotIds.get(instrumentId)) {
      listener.onMarketEvent(view);
    }
  }

  /** Events of a removed instrument can still be in transit, even if it was added again. */
  private boolean hasStarted(int instrumentId) {
    return link.isHeartbeatAnswered(startHeartbeats[instrumentId]);
  }

  private void markAddedInstruments(int shard, BitSet selection) {
    if (selection.length() > startHeartbeats.length) {
      startHeartbeats = Arrays.copyOf(startHeartbeats, selection.length());
    }
    BitSet addedIds = (BitSet) selection.clone();
    addedIds.andNot(instrumentIdsByShard[shard]);
    deferredInstrumentIds.andNot(addedIds);
    awaitedSnapshotIds.or(addedIds);
    if (!addedIds.isEmpty() && link.isLoggedOn()) {
      long heartbeatNumber = link.writeHeartbeat();
      addedIds.stream().forEach(id -> startHeartbeats[id] = heartbeatNumber);
    }
  }

  private void sendSubscription(int shard) {
    if (link.isLoggedOn()) {
      var message =
          new SubscribeMarketData(
              shard, reportSequences[shard], instrumentIdsByShard[shard], omitsDepth);
      Connection connection = link.getConnection();
      resources.encoder.writeSubscribeMarketData(connection.beginFrame(), message);
      connection.endFrame();
    }
  }

  private static BitSet[] createEmptySets(int shardCount) {
    return Stream.generate(BitSet::new).limit(shardCount).toArray(BitSet[]::new);
  }
}
