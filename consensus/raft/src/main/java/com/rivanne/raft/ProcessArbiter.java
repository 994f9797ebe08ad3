package com.rivanne.raft;

import java.util.HashSet;
import java.util.Set;

/**
 * Decides, for all groups of a process together, whether it exits in favour of another process of
 * its node. Thread-safe.
 *
 * <p>A process <em>dismisses</em> a rival that it knows of while a group counts its own boot.
 * Groups can count different processes, so two may dismiss each other. Only the one with the lower
 * ID then exits. Each records a dismissal before it sends it, and sends no new one once it has
 * accepted one, so both never exit. {@code testing/models/processes.pml} checks that.
 */
public final class ProcessArbiter {
  private final long processId;
  private final Set<Long> dismissedIds = new HashSet<>();
  private boolean isExiting;

  /** {@code processId} must not be 0, and must differ between all processes of a node. */
  public ProcessArbiter(long processId) {
    if (processId == 0) {
      throw new IllegalArgumentException("processId must not be 0");
    }
    this.processId = processId;
  }

  long getProcessId() {
    return processId;
  }

  /**
   * Returns whether a group may tell {@code rivalId} to exit. A process that would ignore the
   * rival's dismissal does so in every group, or both could keep running.
   *
   * @param isAnnounced whether that group counts this process's boot
   */
  synchronized boolean tryDismiss(long rivalId, boolean isAnnounced) {
    if (isExiting || !(isAnnounced || overrules(rivalId))) {
      return false;
    }
    dismissedIds.add(rivalId);
    return true;
  }

  /** Returns whether this process must exit, after {@code rivalId} has dismissed it. */
  synchronized boolean acceptDismissal(long rivalId) {
    isExiting |= !overrules(rivalId);
    return isExiting;
  }

  private boolean overrules(long rivalId) {
    return processId > rivalId && dismissedIds.contains(rivalId);
  }
}
