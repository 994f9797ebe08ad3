package com.rivanne.raft;

import com.rivanne.raft.BootVector.NodeBoots;
import com.rivanne.raft.Message.BootEcho;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Orders the boots of a group's replicas: the local boot's ID, and the highest known IDs of all
 * nodes.
 *
 * <p>A boot ID is a 31-bit number followed by a 32-bit nonce, and IDs are compared as integers. The
 * nonce makes an ID unique even if an old disk repeats the number, so a message that names it was
 * sent after that boot started.
 *
 * <p>A boot first has a quorum reserve its ID, and then announces it. The announcement supersedes
 * every lower boot, which is what safety needs. The reservation makes the next boot's ID higher
 * than any that was announced, so that a dead boot never supersedes a live one.
 *
 * <p>A boot has no reservation if {@code trust} or {@code recover} skips it, if a majority is
 * damaged, or if it is the sole voter. A higher boot may then be a dead one, so the replica repeats
 * its handshake under a new ID instead of exiting.
 */
final class BootRegistry {
  private static final int NONCE_BITS = 32;

  private final int localId;
  private final RandomGenerator random;
  private final Map<Integer, BootEcho> echoByPeerId = new HashMap<>();
  private BootVector vector;
  private long localBootId;
  private boolean isReservedByQuorum;

  BootRegistry(int localId, BootVector storedVector, RandomGenerator random) {
    this.localId = localId;
    this.random = random;
    vector = storedVector;
  }

  /**
   * Continues the stored boot. A higher one may be dead by now, so it is treated like a boot
   * without a reservation.
   */
  void resumeBoot() {
    localBootId = getBootId(localId);
  }

  BootVector getVector() {
    return vector;
  }

  long getLocalBootId() {
    return localBootId;
  }

  /** Returns the current boot of {@code nodeId}, or 0 if none is known. */
  long getBootId(int nodeId) {
    return vector.getAnnouncedId(nodeId);
  }

  boolean isAnnounced() {
    return getBootId(localId) == localBootId;
  }

  /** Returns whether no higher ID than the local one is known to be reserved for this node. */
  boolean hasHighestReservation() {
    return vector.getReservedId(localId) == localBootId;
  }

  /** Takes an unannounced ID above all that are known for this node. */
  void drawBootId() {
    long number = (vector.getReservedId(localId) >>> NONCE_BITS) + 1;
    Invariants.checkRange("boot number", number, 1, Integer.MAX_VALUE);
    localBootId = number << NONCE_BITS | Integer.toUnsignedLong(random.nextInt());
    isReservedByQuorum = false;
    recordLocalBoot(0);
  }

  /** {@code isReservedByQuorum} is false unless the reservation has met every earlier one. */
  void announceBoot(boolean isReservedByQuorum) {
    if (!hasHighestReservation()) {
      drawBootId();
    }
    this.isReservedByQuorum = isReservedByQuorum;
    recordLocalBoot(localBootId);
  }

  /**
   * Returns whether the vector changed.
   *
   * @throws SupersededBootException if {@code other} names a later process of this node. A higher
   *     boot can be an earlier one only if the local boot is not reserved by a quorum. In that case
   *     the local boot ceases to be announced.
   */
  boolean mergeVector(BootVector other) {
    if (isReservedByQuorum && other.getAnnouncedId(localId) > localBootId) {
      throw new SupersededBootException(localId);
    }
    BootVector previous = vector;
    vector = vector.merge(other);
    return !vector.equals(previous);
  }

  BootEcho getEcho(int peerId) {
    return echoByPeerId.getOrDefault(peerId, BootEcho.NONE);
  }

  /**
   * Takes the echo of a handshake from {@code senderBootId}.
   *
   * @throws SupersededBootException if the local boot is unannounced and the announced one has
   *     echoed its ID. Without a quorum, it would contend for its peers' connections indefinitely.
   */
  void recordEcho(int peerId, long senderBootId, BootEcho received) {
    if (!isAnnounced() && received.confirmedId() == localBootId) {
      throw new SupersededBootException(localId);
    }
    BootEcho previous = getEcho(peerId);
    echoByPeerId.put(
        peerId,
        senderBootId == getBootId(peerId)
            ? new BootEcho(previous.reportedId(), received.reportedId(), received.echoedId())
            : new BootEcho(senderBootId, received.reportedId(), previous.confirmedId()));
  }

  private void recordLocalBoot(long announcedId) {
    vector =
        vector.merge(new BootVector(List.of(new NodeBoots(localId, localBootId, announcedId))));
  }
}
