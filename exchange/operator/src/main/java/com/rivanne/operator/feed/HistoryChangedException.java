package com.rivanne.operator.feed;

import com.rivanne.operator.OperatorException;

/** A reader's position belongs to another history than the cluster's. */
public final class HistoryChangedException extends OperatorException {
  private static final long serialVersionUID = 1;

  HistoryChangedException(long expectedId, long currentId) {
    super(
        ("the history ID is %d, not %d: this is another cluster, or it was restored or recovered,"
                + " so epochs that were read may have other content; reconcile them before resuming")
            .formatted(currentId, expectedId));
  }
}
