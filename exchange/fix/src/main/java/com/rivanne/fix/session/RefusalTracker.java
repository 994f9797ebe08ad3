package com.rivanne.fix.session;

import com.rivanne.fix.message.FixRequest;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a refused cancel or mass cancel from executing when a later connection asks for it again.
 *
 * <p>A refusal often cannot be saved, because shards are down. So each saved state names an
 * outbound MsgSeqNum well ahead, to which the connection skips before it refuses. The number that
 * the initiator expects at its next Logon then shows whether it may have received a refusal. Owned
 * by the event loop.
 *
 * <p>Before it refuses a cancel or mass cancel, the gateway skips up to 10,000 of its sequence
 * numbers with a gap fill, at most once a minute. If its connection then ends without a saved
 * state, the initiator's next ResendRequest or {@code NextExpectedMsgSeqNum} shows that, and no
 * resent cancel is executed.
 */
public final class RefusalTracker {
  // A connection that sends this many messages after its last save counts as having refused.
  private static final int MARKER_DISTANCE = 10_000;
  // Limits how fast repeated refusals use sequence numbers up.
  private static final long MIN_SKIP_INTERVAL_NS = TimeUnit.SECONDS.toNanos(60);

  private final EventLoop loop;
  private final FixEngine engine;
  private final RecentMessages messages;
  private final DeliveryTracker delivery;
  private final Refusals loadedRefusals;
  private final int logonSequence;
  // The highest marker of any state of this connection that may be the stored one.
  private int markerSequence;
  private int lastRefusedSequence;
  private long refusedAtNs;

  public RefusalTracker(
      EventLoop loop,
      SessionState loadedState,
      SessionOptions options,
      FixEngine engine,
      RecentMessages messages,
      DeliveryTracker delivery) {
    this.engine = engine;
    this.messages = messages;
    this.delivery = delivery;
    this.loop = loop;
    loadedRefusals = loadedState.refusals();
    logonSequence = options.logonSequence();
    markerSequence = createInitialRefusals(loadedState, options).markerSequence();
  }

  /** Returns what the save that takes the session over must store. */
  public static Refusals createInitialRefusals(SessionState loadedState, SessionOptions options) {
    Refusals loaded = loadedState.refusals();
    // This connection starts beyond a loaded marker, so that one covers its refusals too.
    return loaded.markerSequence() != Refusals.NO_MARKER
        ? loaded
        : new Refusals(
            loaded.lastSequence(), options.chooseOutboundSequence(loadedState) + MARKER_DISTANCE);
  }

  /** Returns whether an earlier connection may have said that {@code request} did nothing. */
  public boolean mayHaveBeenRefused(FixRequest request) {
    return request.resent() && request.isCancel() && request.sequence() <= findLastEarlierRefusal();
  }

  /** Call before sending an answer that says that {@code request} did nothing. */
  public void recordRefusal(FixRequest request) {
    // A possible duplicate is answered as unknown instead.
    if (request.isCancel() && !request.isPossibleDuplicate()) {
      lastRefusedSequence = Math.max(lastRefusedSequence, request.sequence());
      refusedAtNs = loop.getTimeNs();
      if (messages.getNextSenderMsgSeqNum() < markerSequence) {
        engine.skipToSequence(markerSequence);
      }
    }
  }

  /** Notes that the session layer is rejecting the cancel or mass cancel {@code sequence}. */
  void recordSessionReject(int sequence) {
    lastRefusedSequence = Math.max(lastRefusedSequence, sequence);
  }

  /** Notes that a connection without a stored state may have refused any earlier request. */
  public void recordUnknownAnswers() {
    recordSessionReject(logonSequence - 1);
  }

  /** Returns the part of a state that is about to be saved, the last one if {@code closed}. */
  public Refusals captureRefusals(boolean closed) {
    if (loadedRefusals.markerSequence() != Refusals.NO_MARKER && !delivery.knowsMissedMessages()) {
      // Only the initiator's next Logon can still show whether it has reached the marker.
      return new Refusals(
          Math.max(lastRefusedSequence, loadedRefusals.lastSequence()),
          loadedRefusals.markerSequence());
    }
    int lastSequence = Math.max(lastRefusedSequence, findLastEarlierRefusal());
    if (closed) {
      return new Refusals(lastSequence, Refusals.NO_MARKER);
    }
    if (lastRefusedSequence == 0 || loop.getTimeNs() - refusedAtNs >= MIN_SKIP_INTERVAL_NS) {
      markerSequence = messages.getNextSenderMsgSeqNum() + MARKER_DISTANCE;
    }
    return new Refusals(lastSequence, markerSequence);
  }

  private int findLastEarlierRefusal() {
    return loadedRefusals.findLastSequence(logonSequence, delivery.getFirstMissedSequence());
  }
}
