package com.rivanne.load.traffic;

import static com.rivanne.load.traffic.RequestTable.GENERATION;
import static com.rivanne.load.traffic.RequestTable.KEY;
import static com.rivanne.load.traffic.RequestTable.NO_SLOT;
import static com.rivanne.load.traffic.RequestTable.SHARD;

import com.rivanne.protocol.OrderIds;
import java.util.stream.IntStream;

/**
 * The orders for which a fill may still arrive. Owned by one event loop. A {@code flag} parameter
 * is one of {@link Flags}, and the call does nothing if it is 0.
 *
 * <p>Results can overtake reports by any amount, so a cancelled, replaced or immediate order stays
 * open after it has ended. Each shard collects such orders in generations. A new order that is sent
 * after a generation was closed applies after all of its fills, and its order ID contains its
 * report sequence. Once the report streams pass that barrier, the generation expires as a whole,
 * without a visit to its records. The two generations after the last expired one are the closed and
 * the current one.
 */
final class OpenOrders {
  // A live order has only this bit in place of a generation. Generation 0 is never open.
  private static final int LIVE_BIT = 31;
  private static final long NO_BARRIER = Long.MAX_VALUE;

  // The words of a shard. The first three count the orders of an even, an odd and no generation.
  private static final int LIVE_COUNT = 2;
  private static final int LAST_EXPIRED = 3;
  // The key counter at which the closed generation was closed.
  private static final int CLOSING_COUNTER = 4;
  private static final int BARRIER_SEQUENCE = 5;
  private static final int HIGHEST_ACCEPTED_SEQUENCE = 6;
  private static final int SHARD_WORDS = 8;

  private final RequestTable table;
  private final int shardCount;
  private final long[] shardWords;
  private int nextExpiryShard;
  private int orderCount;

  OpenOrders(RequestTable table, int shardCount) {
    this.table = table;
    this.shardCount = shardCount;
    shardWords = new long[SHARD_WORDS * shardCount];
  }

  int getOrderCount() {
    return orderCount;
  }

  /** Counts a new order, and returns the {@link RequestTable#GENERATION} of its record. */
  long addOrder() {
    orderCount++;
    return 1L << LIVE_BIT;
  }

  int testOpen(int slot) {
    return Flags.testGreater(
        table.getLong(slot, GENERATION), shardWords[getShardOffset(slot) + LAST_EXPIRED]);
  }

  /** Returns the slot of the open order with {@code key}, or {@link RequestTable#NO_SLOT}. */
  int findOrder(long key) {
    int slot = table.getSlot(key);
    // One branch, because a slot is rarely reused before a late cancel names its former order.
    int isFound =
        Flags.testNonZero(key)
            & ~Flags.testNonZero(table.getLong(slot, KEY) ^ key)
            & testOpen(slot);
    return isFound != 0 ? slot : NO_SLOT;
  }

  /** As {@link #findOrder} for a {@code key} whose order is almost always open. */
  boolean isOpen(long key) {
    int slot = table.getSlot(key);
    return table.getLong(slot, KEY) == key
        && table.getLong(slot, GENERATION) > shardWords[getShardOffset(slot) + LAST_EXPIRED];
  }

  /** Notes the acceptance of a new order, which may serve as a barrier. */
  void onOrderAccepted(int slot, long orderId) {
    int offset = getShardOffset(slot);
    long sequence = OrderIds.getReportSequence(orderId);
    shardWords[offset + HIGHEST_ACCEPTED_SEQUENCE] =
        Math.max(shardWords[offset + HIGHEST_ACCEPTED_SEQUENCE], sequence);
    // Sequences rise, so this rarely holds once a generation has a barrier.
    if (sequence < shardWords[offset + BARRIER_SEQUENCE]
        && RequestKeys.getCounter(table.getLong(slot, KEY))
            > shardWords[offset + CLOSING_COUNTER]) {
      shardWords[offset + BARRIER_SEQUENCE] = sequence;
    }
  }

  /** Keeps an order open only for the fills in transit. Does nothing unless it is live. */
  void endOrder(int slot, int flag) {
    int offset = getShardOffset(slot);
    long generation = table.getLong(slot, GENERATION);
    long current = shardWords[offset + LAST_EXPIRED] + 2;
    int ends = flag & (int) (generation >>> LIVE_BIT);
    shardWords[offset + getCountWord(current)] += ends;
    table.addValue(slot, GENERATION, -ends & (current - generation));
  }

  /** Removes an open order that can have no further fill. */
  void removeOrder(int slot, int flag) {
    long generation = table.getLong(slot, GENERATION);
    shardWords[getShardOffset(slot) + getCountWord(generation)] -= flag;
    table.addValue(slot, GENERATION, -flag & -generation);
    orderCount -= flag;
  }

  /** Expires the closed generation of one shard, if it can. Calls cover all shards in turn. */
  void expireEndedOrders(ReportPositions positions, long lastCounter) {
    nextExpiryShard = (nextExpiryShard + 1) % shardCount;
    int offset = SHARD_WORDS * nextExpiryShard;
    long closed = shardWords[offset + LAST_EXPIRED] + 1;
    long closedCount = shardWords[offset + getCountWord(closed)];
    long barrier = shardWords[offset + BARRIER_SEQUENCE];
    boolean isDue =
        closedCount == 0
            ? shardWords[offset + getCountWord(closed + 1)] > 0
            : barrier != NO_BARRIER && positions.hasReceivedThrough(nextExpiryShard, barrier);
    if (isDue) {
      orderCount -= (int) closedCount;
      shardWords[offset + getCountWord(closed)] = 0;
      shardWords[offset + LAST_EXPIRED] = closed;
      shardWords[offset + CLOSING_COUNTER] = lastCounter;
      shardWords[offset + BARRIER_SEQUENCE] = NO_BARRIER;
    }
  }

  /** Returns whether the report streams have reached every order that was accepted so far. */
  boolean haveReportsCaughtUp(ReportPositions positions) {
    return IntStream.range(0, shardCount)
        .allMatch(
            shard ->
                positions.hasReceivedThrough(
                    shard, shardWords[SHARD_WORDS * shard + HIGHEST_ACCEPTED_SEQUENCE]));
  }

  private int getShardOffset(int slot) {
    return SHARD_WORDS * table.getInt(slot, SHARD);
  }

  /** The count of live orders only absorbs updates, and is never read. */
  private static int getCountWord(long generation) {
    return (int) ((generation & 1) + LIVE_COUNT * (generation >>> LIVE_BIT));
  }
}
