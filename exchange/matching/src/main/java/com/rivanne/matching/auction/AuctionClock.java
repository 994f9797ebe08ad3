package com.rivanne.matching.auction;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.Sha256;
import com.rivanne.history.ShardHistory;
import com.rivanne.history.index.HashKey;
import com.rivanne.settlement.ShardEpochs;

/**
 * The time of a shard's auctions: a count of its epochs, without the accelerated ones that precede
 * a day close. Owned by the shard's event loop; changed only by log entries.
 */
final class AuctionClock {
  /** Firms get this many epochs to send orders after a halt or a refusal, before any uncross. */
  static final int RECOVERY_EPOCHS = 50;

  private final ShardEpochs epochs;
  private final ShardHistory history;
  private long time;
  // The open epoch for which time was computed.
  private long openEpoch;
  private long minUncrossTime;

  AuctionClock(ShardEpochs epochs, ShardHistory history) {
    this.epochs = epochs;
    this.history = history;
  }

  long getTime() {
    return time;
  }

  /**
   * Counts the epochs that were sealed since the last call, and returns their number.
   *
   * @param closeEpoch the last epoch of the latest day whose close has been announced, or 0
   */
  long advanceTime(long closeEpoch) {
    long epochCount = Math.max(0, epochs.getOpenEpoch() - Math.max(openEpoch, closeEpoch + 1));
    time += epochCount;
    openEpoch = epochs.getOpenEpoch();
    if (epochs.isWindowFull()) {
      postponeUncrosses();
    }
    return epochCount;
  }

  /** Call while the shard refuses orders. */
  void postponeUncrosses() {
    minUncrossTime = time + 1 + RECOVERY_EPOCHS;
  }

  boolean allowsUncross() {
    return time >= minUncrossTime && !epochs.isWindowFull();
  }

  /**
   * Returns the time at least {@code minEpochs} whole epochs from now, plus up to {@code
   * randomEpochs}. The choice is a hash under the secret that a leader has logged, so it is the
   * same on every replica, and earlier ends reveal nothing about it.
   */
  long drawEndTime(int instrumentId, int minEpochs, int randomEpochs) {
    ByteWriter input = new ByteWriter();
    HashKey key = history.getHashKey();
    if (key != null) {
      key.writeTo(input);
    }
    input.writeInt(instrumentId);
    input.writeLong(time);
    long hash = LittleEndian.getLong(Sha256.createDigest().digest(input.toByteArray()), 0);
    return time + 1 + minEpochs + Math.floorMod(hash, randomEpochs + 1);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(time);
    writer.writeVarLong(openEpoch);
    writer.writeVarLong(minUncrossTime);
  }

  void restoreState(ByteReader reader) {
    time = reader.readVarLong();
    openEpoch = reader.readVarLong();
    minUncrossTime = reader.readVarLong();
  }
}
