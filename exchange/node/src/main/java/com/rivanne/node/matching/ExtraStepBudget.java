package com.rivanne.node.matching;

/**
 * The steps that shards which yield may run beyond one in each iteration. Such a shard seals no
 * epoch, which delays the settlement of all shards. It may therefore do as much work as the loop's
 * other shards did while it waited: half of a busy loop, while an idle one keeps its short
 * iterations. Several such shards share that work. Owned by one event loop.
 *
 * <p>Offsets count the bytes of all entries that the loop has applied.
 */
final class ExtraStepBudget {
  /** The log whose work equals one step, about 0.2 ms. */
  static final int STEP_BYTES = 2 << 10;

  /** What {@code ApplyScheduler} applies in an iteration of an overloaded loop. */
  static final int MAX_BYTES = 64 << 10;

  private long appliedOffset;
  // The entries before this offset give no further step.
  private long spentOffset;

  /** The entries that the loop applied during one shard's last yield. */
  final class Share {
    private long startOffset;
    private long endOffset;
    private boolean waiting;

    void onYield() {
      startOffset = appliedOffset;
      waiting = true;
    }

    void onEntryOffered() {
      if (waiting) {
        waiting = false;
        endOffset = appliedOffset;
      }
    }

    void onEntryApplied(int entryBytes) {
      appliedOffset += entryBytes;
    }

    boolean tryTakeStep() {
      long offset = Math.max(Math.max(startOffset, spentOffset), appliedOffset - MAX_BYTES);
      if (offset >= endOffset) {
        return false;
      }
      spentOffset = offset + STEP_BYTES;
      return true;
    }
  }

  Share createShare() {
    return new Share();
  }
}
