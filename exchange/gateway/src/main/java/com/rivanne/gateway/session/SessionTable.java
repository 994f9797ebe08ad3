package com.rivanne.gateway.session;

import com.rivanne.protocol.wire.Presence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Gives each logged-on session a slot in flat arrays, which hold all that a result or a report
 * changes. They stay in the CPU cache, which a session's objects do not. Loop-owned.
 */
public final class SessionTable {
  /** The slot of a session before its logon and after its release. It never has a buffer. */
  public static final int NO_SLOT = 0;

  private final int shardCount;
  private final AnswerBuffers buffers = new AnswerBuffers();
  private final IntArrayList freeSlots = new IntArrayList();
  // These keep their slots while batches name them.
  private final List<Session> closedSessions = new ArrayList<>();
  private final List<CredentialUsage> revokedUsages = new ArrayList<>();
  private final int[] holderCountByShard;
  private @Nullable Session[] sessions = new Session[1];
  private @Nullable CredentialUsage[] usages = new CredentialUsage[1];
  // Unanswered requests, by slot and then by shard.
  private int[] requestCounts;
  private boolean[] retriesInOrderBySlot = new boolean[1];
  private LongConsumer inputListener = _ -> {};
  private LongConsumer dismissalListener = _ -> {};

  SessionTable(int shardCount) {
    this.shardCount = shardCount;
    holderCountByShard = new int[shardCount];
    requestCounts = new int[shardCount];
  }

  public AnswerBuffers getBuffers() {
    return buffers;
  }

  /**
   * Sets what gets the ID of a cancel-on-disconnect session at each frame of its client, and at
   * each close other than a timeout.
   */
  public void setInputListener(LongConsumer listener) {
    inputListener = listener;
  }

  void reportInput(Session session) {
    if (session.cancelsOnDisconnect() && session.getPresence() == Presence.State.PRESENT) {
      inputListener.accept(session.getSessionId());
    }
  }

  /**
   * Sets what gets the ID of a cancel-on-disconnect session when the gateway, for a reason of its
   * own, ends a connection, asks the client to leave or refuses a logon.
   */
  public void setDismissalListener(LongConsumer listener) {
    dismissalListener = listener;
  }

  void reportDismissal(Session session) {
    if (session.getSessionId() != 0 && session.getPresence() != Presence.State.ABSENT) {
      dismissalListener.accept(session.getSessionId());
    }
  }

  public Session getSession(int slot) {
    return Objects.requireNonNull(sessions[slot], "slot is not in use");
  }

  int assignSlot(Session session, CredentialUsage usage) {
    if (freeSlots.isEmpty()) {
      doubleCapacity();
    }
    int slot = freeSlots.popInt();
    sessions[slot] = session;
    usages[slot] = usage;
    return slot;
  }

  /** Releases the slot of a closed session, now or in a later {@link #releaseIdleSlots}. */
  void removeSession(Session session) {
    retriesInOrderBySlot[session.getSlot()] = false;
    // Only a timeout shows that the client may have vanished during a pause of the gateway.
    if (!session.hasTimedOut()) {
      reportInput(session);
    }
    if (!tryReleaseSlot(session)) {
      closedSessions.add(session);
    }
  }

  void releaseIdleSlots() {
    closedSessions.removeIf(this::tryReleaseSlot);
    revokedUsages.removeIf(usage -> !usage.hasRequests());
  }

  void markRevoked(CredentialUsage usage) {
    usage.markRevoked();
    revokedUsages.add(usage);
  }

  /** Returns false if no unanswered request belongs to a revoked credential. */
  public boolean mayHaveRevokedRequests() {
    return !revokedUsages.isEmpty();
  }

  /** Notes whether a request of the session in {@code slot} requires its predecessor. */
  public void recordRetryMode(int slot, boolean requiresPredecessor) {
    retriesInOrderBySlot[slot] |= requiresPredecessor;
  }

  /**
   * Returns whether the session is open, and has required a predecessor. After a refusal, its
   * client would send that request and all later ones again.
   */
  public boolean retriesInOrder(int slot) {
    return retriesInOrderBySlot[slot];
  }

  int getRequestCount(int slot, int shard) {
    return requestCounts[slot * shardCount + shard];
  }

  boolean hasRequests(int slot) {
    int requestCount = 0;
    for (int shard = 0; shard < shardCount; shard++) {
      requestCount += getRequestCount(slot, shard);
    }
    return requestCount > 0;
  }

  /** Returns the number of credentials that have an unanswered request for {@code shard}. */
  public int getHolderCount(int shard) {
    return holderCountByShard[shard];
  }

  /** Counts a request that the session in {@code slot} has sent (1) or got an answer to (-1). */
  public void addRequestCount(int slot, int shard, int change) {
    requestCounts[slot * shardCount + shard] += change;
    CredentialUsage usage = Objects.requireNonNull(usages[slot], "slot is not in use");
    int previousCount = usage.getRequestCount(shard);
    usage.addRequestCount(shard, change);
    holderCountByShard[shard] += Math.min(previousCount + change, 1) - Math.min(previousCount, 1);
  }

  private boolean tryReleaseSlot(Session session) {
    int slot = session.getSlot();
    if (hasRequests(slot)) {
      return false;
    }
    session.clearSlot();
    sessions[slot] = null;
    usages[slot] = null;
    freeSlots.pushInt(slot);
    return true;
  }

  private void doubleCapacity() {
    int capacity = 2 * sessions.length;
    for (int slot = capacity - 1; slot >= sessions.length; slot--) {
      freeSlots.pushInt(slot);
    }
    sessions = Arrays.copyOf(sessions, capacity);
    usages = Arrays.copyOf(usages, capacity);
    retriesInOrderBySlot = Arrays.copyOf(retriesInOrderBySlot, capacity);
    requestCounts = Arrays.copyOf(requestCounts, capacity * shardCount);
    buffers.setSlotCount(capacity);
  }
}
