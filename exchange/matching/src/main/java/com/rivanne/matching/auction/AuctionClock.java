package com.rivanne.matching.auction;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.Sha256;
import com.rivanne.history.ShardHistory;
import com.rivanne.history.index.HashKey;
import com.rivanne.settlement.ShardEpochs;
import java.util.concurrent.TimeUnit;

/**
 * The time of a shard's auctions: a count of its epochs, without the accelerated ones that precede
 * a day close. Owned by the shard's event loop; changed only by log entries.
 */
final class AuctionClock {
  /** Firms get this many epochs to send orders after a halt or a refusal, before any uncross. */
  static final int RECOVERY_EPOCHS = 50;

  // How long a full heap can delay an auction that a day close waits for.
  private static final int MAX_HEAP_DELAY_EPOCHS = 600;
  // A shard that logs no seal for longer was down, or its firms could not reach it.
  private static final long MIN_OUTAGE_US = TimeUnit.SECONDS.toMicros(2);

  private final ShardEpochs epochs;
  private final ShardHistory history;
  private long time;
  // The open epoch for which time was computed.
  private long openEpoch;
  private long minUncrossTime;
  // As minUncrossTime, after a full heap.
  private long minHeapUncrossTime;
  // The shard's time at the last call of advanceTime.
  private long lastAdvanceTimeUs;

  AuctionClock(ShardEpochs epochs, ShardHistory history) {
    this.epochs = epochs;
    this.history = history;
  }

  long getTime() {
    return time;
  }

  /**
   * Advances by one epoch if any was sealed since the last call, and returns the advance. Epochs
   * that a shard seals at once have given its firms no time.
   *
   * @param closeEpoch the last epoch of the latest day whose close has been announced, or 0
   * @param isVenueOpen if false, the time stands still
   */
  long advanceTime(long closeEpoch, boolean isVenueOpen) {
    long epochCount = addEpochs(closeEpoch, isVenueOpen ? 1 : 0);
    if (!isVenueOpen || history.getTimeUs() - lastAdvanceTimeUs > MIN_OUTAGE_US) {
      postponeUncrosses();
    }
    lastAdvanceTimeUs = history.getTimeUs();
    return epochCount;
  }

  /** Counts up to {@code maxCount} of the epochs since the last call, and returns their number. */
  long addEpochs(long closeEpoch, long maxCount) {
    long epochCount =
        Math.clamp(epochs.getOpenEpoch() - Math.max(openEpoch, closeEpoch + 1), 0, maxCount);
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

  /** As {@link #postponeUncrosses}, if a full heap may be the only cause. */
  void postponeUncrossesForHeap() {
    minHeapUncrossTime = time + 1 + RECOVERY_EPOCHS;
  }

  /** Returns whether the auction of {@code market} has reached its end, and may uncross. */
  boolean allowsUncross(Market market) {
    long overdueEpochs = time - market.getEndTime();
    return overdueEpochs >= 0
        && time >= minUncrossTime
        && !epochs.isWindowFull()
        && (time >= minHeapUncrossTime
            || (market.closesAfterAuction() && overdueEpochs >= MAX_HEAP_DELAY_EPOCHS));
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

  /** Writes the state that cluster version 6 has added. */
  void writeDelays(ByteWriter writer) {
    writer.writeVarLong(minHeapUncrossTime);
    writer.writeVarLong(lastAdvanceTimeUs);
  }

  void restoreDelays(ByteReader reader) {
    minHeapUncrossTime = reader.readVarLong();
    lastAdvanceTimeUs = reader.readVarLong();
  }

  void restoreState(ByteReader reader) {
    time = reader.readVarLong();
    openEpoch = reader.readVarLong();
    minUncrossTime = reader.readVarLong();
  }
}
