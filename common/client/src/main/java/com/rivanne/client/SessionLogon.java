package com.rivanne.client;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageType;
import com.rivanne.protocol.wire.Presence;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.Connection;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Logs a session on over each new connection, and holds what the gateways have stated: the listing
 * and the history. Owned by the session's event loop.
 */
final class SessionLogon {
  /** The session's side of a logon. */
  interface Listener {
    void onLogon(LogonAccepted accepted);

    void onListingChange(LogonAccepted updated);

    /** A correction has given {@code instrumentIds} to other instruments, or removed them. */
    void onInstrumentsReplaced(BitSet instrumentIds);

    void onSessionError(SessionError error);
  }

  private final LoopResources resources;
  private final GatewayLink link;
  private final String token;
  private final long streamId;
  private final Listener listener;
  private @Nullable CancelOnDisconnect cancelOnDisconnect;
  private @Nullable LogonAccepted logon;
  // Of the first logon. A session never continues in another history.
  private long historyId;
  // Whether the current connection's logon named historyId, as one that carries a cursor must.
  private boolean historyAnnounced;
  // Gateways give it only while the history ID is 0. Otherwise it stays 0.
  private long clusterId;
  // The reference data whose digest the current connection's logon gave.
  private @Nullable ReferenceData offeredReferenceData;
  private @Nullable ListingCorrection correction;
  private boolean lastLogonHadChangedListing;
  private boolean provisional;

  SessionLogon(
      LoopResources resources, GatewayLink link, String token, long streamId, Listener listener) {
    this.resources = resources;
    this.link = link;
    this.token = token;
    this.streamId = streamId;
    this.listener = listener;
  }

  LogonAccepted getLogon() {
    if (logon == null) {
      throw new IllegalStateException("session has not logged on yet");
    }
    return logon;
  }

  long getHistoryId() {
    return historyId;
  }

  boolean isHistoryAnnounced() {
    return historyAnnounced;
  }

  long getClusterId() {
    return clusterId;
  }

  /** Applies from the next logon on. */
  void setCancelOnDisconnect(@Nullable CancelOnDisconnect value) {
    cancelOnDisconnect = value;
  }

  /** Applies to a relay, from the next logon on. */
  void setProvisional(boolean value) {
    provisional = value;
  }

  Logon createLogon(long fillEpoch, long referenceDigest) {
    Logon request = new Logon(token, streamId, fillEpoch, referenceDigest).withHistoryId(historyId);
    return cancelOnDisconnect == null ? request : cancelOnDisconnect.applyTo(request);
  }

  void sendLogon(Connection connection, long fillEpoch) {
    if (resources.isRelay && cancelOnDisconnect != null) {
      Presence.State state = provisional ? Presence.State.PROVISIONAL : Presence.State.PRESENT;
      resources.encoder.writePresence(connection.beginFrame(), new Presence(state, 0));
      connection.endFrame();
    }
    offeredReferenceData = resources.referenceData;
    long digest = offeredReferenceData == null ? 0 : offeredReferenceData.getDigest();
    resources.encoder.writeLogon(
        connection.beginFrame(), createLogon(fillEpoch, digest), /* acceptsClusterId= */ true);
    connection.endFrame();
  }

  /** Returns whether the decoder's current message belonged to a pending correction. */
  boolean tryAdvanceCorrection(MessageType type) {
    if (correction == null || type == MessageType.SESSION_ERROR) {
      return false;
    }
    advanceCorrection(correction, type);
    return true;
  }

  void onClusterIdentity(MessageDecoder decoder) {
    clusterId = decoder.readClusterId();
    link.startLogonTimeout();
  }

  void onDisconnect() {
    correction = null;
  }

  void checkInstrument(int instrumentId) {
    if (logon == null || !logon.referenceData().hasInstrument(instrumentId)) {
      throw new MalformedDataException("gateway sent the unlisted instrumentId " + instrumentId);
    }
  }

  /** Prefers the shared copy, which another session may have received since this one's logon. */
  private @Nullable ReferenceData findReferenceData(long digest) {
    ReferenceData shared = resources.referenceData;
    if (shared != null && shared.getDigest() == digest) {
      return shared;
    }
    ReferenceData offered = offeredReferenceData;
    return offered != null && offered.getDigest() == digest ? offered : null;
  }

  void onLogonAccepted(MessageDecoder decoder) {
    if (!link.isLoggedOn()) {
      onLogon(decoder.readLogonAccepted(this::findReferenceData));
      return;
    }
    logon = decoder.readLogonUpdate(this::findReferenceData, getLogon().referenceData());
    resources.referenceData = logon.referenceData();
    listener.onListingChange(getLogon());
  }

  private void onLogon(LogonAccepted accepted) {
    historyAnnounced = historyId == accepted.historyId();
    if (logon != null && accepted.historyId() != historyId) {
      listener.onSessionError(SessionError.forChangedHistory(historyId, accepted.historyId()));
      return;
    }
    historyId = accepted.historyId();
    if (logon == null || accepted.referenceData().isExtensionOf(logon.referenceData())) {
      completeLogon(accepted);
    } else if (lastLogonHadChangedListing
        && accepted.referenceData().getShardCount() == logon.referenceData().getShardCount()) {
      correction = new ListingCorrection(logon.referenceData(), accepted);
      continueCorrection(correction);
    } else {
      // The next gateway is tried first, because an outdated one is probably cut off from shards.
      lastLogonHadChangedListing = true;
      link.reconnect("gateway lacks or has changed known instruments");
    }
  }

  private void advanceCorrection(ListingCorrection pending, MessageType type) {
    if (type == MessageType.QUERY_RESULT
        && resources.decoder.readQueryResult().reason() == Reason.NONE) {
      pending.confirmShard();
      continueCorrection(pending);
    } else {
      link.reconnect("no shard confirmed that the gateway's changed instruments are current");
    }
  }

  private void continueCorrection(ListingCorrection pending) {
    if (!pending.isConfirmed()) {
      pending.sendNextQuery(resources.encoder, link.getConnection());
      link.startLogonTimeout();
      return;
    }
    correction = null;
    logon = pending.getLogon();
    listener.onInstrumentsReplaced(pending.getChangedIds());
    if (!link.isClosed()) {
      completeLogon(pending.getLogon());
    }
  }

  private void completeLogon(LogonAccepted accepted) {
    lastLogonHadChangedListing = false;
    logon = accepted;
    resources.referenceData = accepted.referenceData();
    link.markLoggedOn();
    listener.onLogon(accepted);
  }
}
