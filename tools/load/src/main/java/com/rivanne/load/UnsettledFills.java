package com.rivanne.load;

import java.util.Arrays;

/** The aggressive fills of one connection that await settlement. Owned by its event loop. */
final class UnsettledFills {
  // Lists start small on purpose. Doubling one takes microseconds, but if that first happened in a
  // burst, the JIT compiler would discard the code of all checks.
  private static final int INITIAL_LIST_CAPACITY = 4;
  private static final int PHASE_BITS = 8;
  private static final int PHASE_MASK = (1 << PHASE_BITS) - 1;

  private final Measurements measurements;
  private EpochFills[] lists = {new EpochFills()};
  private EpochFills lastList = lists[0];
  private long settledEpoch;

  UnsettledFills(Measurements measurements) {
    this.measurements = measurements;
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
    if (emptyList == null) {
      emptyList = new EpochFills();
      lists = Arrays.copyOf(lists, lists.length + 1);
      lists[lists.length - 1] = emptyList;
    }
    return emptyList;
  }

  private static final class EpochFills {
    long epoch;
    // Each packs the low bits of an aggressor's scheduled time above its phase index.
    long[] words = new long[INITIAL_LIST_CAPACITY];
    int fillCount;

    void addWord(long word) {
      if (fillCount == words.length) {
        words = Arrays.copyOf(words, 2 * fillCount);
      }
      words[fillCount++] = word;
    }
  }
}
