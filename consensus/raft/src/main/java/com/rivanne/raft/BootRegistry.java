package com.rivanne.raft;

import com.rivanne.raft.BootVector.NodeBoots;
import java.util.List;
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
 * damaged, or if it is the sole voter. A higher boot may thus be a dead one, as may one that
 * superseded a running process. So a superseded replica repeats its handshake under a new ID, and
 * only {@link RivalDetector} ends a process.
 */
final class BootRegistry {
  private static final int NONCE_BITS = 32;

  private final int localId;
  private final RandomGenerator random;
  private BootVector vector;
  private long localBootId;

  BootRegistry(int localId, BootVector storedVector, RandomGenerator random) {
    this.localId = localId;
    this.random = random;
    vector = storedVector;
  }

  /** Continues the stored boot. */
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
    recordLocalBoot(0);
  }

  void announceBoot() {
    if (!hasHighestReservation()) {
      drawBootId();
    }
    recordLocalBoot(localBootId);
  }

  /** Returns whether the vector changed. A higher boot of this node ends the local announcement. */
  boolean mergeVector(BootVector other) {
    BootVector previous = vector;
    vector = vector.merge(other);
    return !vector.equals(previous);
  }

  private void recordLocalBoot(long announcedId) {
    vector =
        vector.merge(new BootVector(List.of(new NodeBoots(localId, localBootId, announcedId))));
  }
}
