package com.rivanne.load;

import java.util.Arrays;

/** The aggressive fills of one connection that await settlement. Owned by its event loop. */
final class UnsettledFills {
  // The open epoch, and those that a healthy ledger lags.
  private static final int INITIAL_LIST_COUNT = 4;
  private static final int PHASE_BITS = 8;
  private static final int PHASE_MASK = (1 << PHASE_BITS) - 1;

  private final Measurements measurements;
  private final int listCapacity;
  private EpochFills[] lists = {};
  private EpochFills lastList;
  private long settledEpoch;

  /** {@code listCapacity} is the expected number of fills in an epoch. */
  UnsettledFills(Measurements measurements, int listCapacity) {
    this.measurements = measurements;
    this.listCapacity = Math.max(1, listCapacity);
    lastList = addLists(INITIAL_LIST_COUNT);
  }

  void addFill(long epoch, int phaseIndex, long scheduledNs, long nowNs) {
    if (epoch <= settledEpoch) {
      measurements.recordSettleLatency(phaseIndex, nowNs - scheduledNs);
      return;
    }
    if (epoch != lastList.epoch) {
      lastList = findList(epoch);
      lastList.epoch = epoch;
    }
    lastList.addWord((scheduledNs << PHASE_BITS) | phaseIndex);
  }

  /** Records the settlement latency of every fill through {@code epoch}. */
  void settleFills(long epoch, long nowNs) {
    settledEpoch = epoch;
    for (EpochFills list : lists) {
      if (list.epoch <= epoch) {
        for (int index = 0; index < list.fillCount; index++) {
          long word = list.words[index];
          long latencyNs = ((nowNs << PHASE_BITS) - (word & ~PHASE_MASK)) >> PHASE_BITS;
          measurements.recordSettleLatency((int) word & PHASE_MASK, latencyNs);
        }
        list.fillCount = 0;
      }
    }
  }

  /** Returns the list of {@code epoch}, or else an empty one. */
  private EpochFills findList(long epoch) {
    EpochFills emptyList = null;
    for (EpochFills list : lists) {
      if (list.epoch == epoch) {
        return list;
      }
      if (list.fillCount == 0) {
        emptyList = list;
      }
    }
    return emptyList != null ? emptyList : addLists(1);
  }

  /** Returns the last of the added lists. */
  private EpochFills addLists(int addedCount) {
    lists = Arrays.copyOf(lists, lists.length + addedCount);
    for (int index = lists.length - addedCount; index < lists.length; index++) {
      lists[index] = new EpochFills(listCapacity);
    }
    return lists[lists.length - 1];
  }

  private static final class EpochFills {
    long epoch;
    // Each packs the low bits of an aggressor's scheduled time above its phase index.
    long[] words;
    int fillCount;

    EpochFills(int capacity) {
      words = new long[capacity];
    }

    void addWord(long word) {
      if (fillCount == words.length) {
        words = Arrays.copyOf(words, 2 * fillCount);
      }
      words[fillCount++] = word;
    }
  }
}
