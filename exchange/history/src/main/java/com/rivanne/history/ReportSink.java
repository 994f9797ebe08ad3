package com.rivanne.history;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReportKind;

/** Receives reports in sequence order. */
public interface ReportSink {
  boolean isSelected(int firm, ReportKind kind);

  /**
   * Returns false only if no report of {@code firm} through {@code throughSequence} is selected. A
   * page skips blocks by this.
   */
  default boolean mightSelectFirm(int firm, long throughSequence) {
    return true;
  }

  /** Takes a selected report, whose holder is valid only during the call. */
  void onReport(ExecutionReport report);

  /** Returns whether a page should end here. Both sides of a fill are always on one page. */
  default boolean isFull() {
    return false;
  }
}
