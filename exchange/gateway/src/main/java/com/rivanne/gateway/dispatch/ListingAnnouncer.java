package com.rivanne.gateway.dispatch;

import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.context.VenueListing;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.SessionRegistry;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.EarlierSchemas;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.SessionError;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;

/**
 * Tells a loop's sessions of a new trading day and of changes of the listing. A large change
 * reaches them in batches, and a session's streams wait until its batch. Loop-owned.
 */
final class ListingAnnouncer {
  // Instruments times sessions. It bounds the time for which one batch occupies the loop.
  private static final int MAX_INSTRUMENTS_PER_BATCH = 2_000_000;
  // A later batch thus takes at most about half of the free output buffers.
  private static final int FREE_BYTES_PER_INSTRUMENT = 64;

  private final LoopContext context;
  private final VenueListing listing;
  private final SessionRegistry registry;
  private final Function<FirmSet, LogonAccepted> venueDescriber;
  private final Queue<Session> waitingSessions = new ArrayDeque<>();
  // What the current listing has changed since each one that a waiting session knows.
  private final IdentityHashMap<ReferenceData, List<Instrument>> changesByKnownData =
      new IdentityHashMap<>();
  private long announcedCount;

  ListingAnnouncer(
      LoopContext context,
      SessionRegistry registry,
      Function<FirmSet, LogonAccepted> venueDescriber) {
    this.context = context;
    this.registry = registry;
    this.venueDescriber = venueDescriber;
    listing = context.listing();
  }

  void announceTradingDay() {
    for (Session session : registry.getSessions()) {
      if (!session.hasDeferredUpdate()) {
        session.sendLogonUpdate(venueDescriber.apply(session.getPermittedFirms()), List.of());
      }
    }
  }

  void announceListing(int previousFirmCount, ReferenceData known) {
    changesByKnownData.clear();
    List<Instrument> changed = listChanges(known);
    boolean hasNewTick = !changed.isEmpty() && known.hasInstrument(changed.getFirst().id());
    boolean isBatchScheduled = !waitingSessions.isEmpty();
    for (Session session : registry.getSessions()) {
      FirmSet firms = session.getPermittedFirms().limitTo(listing.getFirmCount());
      if (hasNewTick && EarlierSchemas.needsConversion(session.getLogon().schemaVersion())) {
        session.closeWithError(
            SessionError.Code.UNAVAILABLE,
            "log on again to get " + changed.size() + " changed instruments");
      } else if (!session.hasDeferredUpdate()
          && (!changed.isEmpty() || !firms.equals(firms.limitTo(previousFirmCount)))) {
        session.deferUpdate(() -> sendUpdate(session, known));
        waitingSessions.add(session);
      }
    }
    if (!isBatchScheduled) {
      sendBatch(MAX_INSTRUMENTS_PER_BATCH);
    }
  }

  /** Serves at least one session, whatever {@code maxInstrumentCount} is. */
  private void sendBatch(long maxInstrumentCount) {
    announcedCount = 0;
    while (!waitingSessions.isEmpty() && announcedCount < Math.max(1, maxInstrumentCount)) {
      waitingSessions.remove().sendDeferredUpdate();
    }
    if (!waitingSessions.isEmpty()) {
      context.loop().schedule(LoopContext.TICK_NS, this::sendLaterBatch);
    }
  }

  private void sendLaterBatch() {
    long freeBytes = context.limits().maxOutputBytes() - registry.sumOutputBytes();
    sendBatch(Math.min(MAX_INSTRUMENTS_PER_BATCH, freeBytes / FREE_BYTES_PER_INSTRUMENT));
  }

  private void sendUpdate(Session session, ReferenceData known) {
    if (!session.isClosed()) {
      List<Instrument> changed = listChanges(known);
      announcedCount += changed.size();
      session.sendLogonUpdate(venueDescriber.apply(session.getPermittedFirms()), changed);
    }
  }

  private List<Instrument> listChanges(ReferenceData known) {
    return changesByKnownData.computeIfAbsent(
        known,
        _ ->
            listing.getReferenceData().getInstruments().stream()
                .filter(listed -> !listed.equals(known.findInstrument(listed.symbol())))
                .toList());
  }
}
