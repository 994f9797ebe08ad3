package com.rivanne.history;

import com.rivanne.cluster.shard.ReportRows;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReportKind;
import org.jspecify.annotations.Nullable;

/** Chooses the rows to which each report is appended, in sequence order. */
public interface ReportTarget {
  /** Returns null for a report that is not selected. */
  @Nullable ReportRows beginReport(int firm, ReportKind kind);

  /** Follows the append of one report to {@code rows}, the result of {@link #beginReport}. */
  void endReport(ReportRows rows);

  /** See {@link ReportSink#mightSelectFirm}. */
  default boolean mightSelectFirm(int firm, long throughSequence) {
    return true;
  }

  /** See {@link ReportSink#isFull}. */
  default boolean isFull() {
    return false;
  }

  /** Returns a target that decodes each report for {@code sink}. */
  static ReportTarget adaptSink(ReportSink sink) {
    ReportRows singleRow = new ReportRows();
    ExecutionReport report = new ExecutionReport();
    return new ReportTarget() {
      @Override
      public @Nullable ReportRows beginReport(int firm, ReportKind kind) {
        return sink.isSelected(firm, kind) ? singleRow : null;
      }

      @Override
      public void endReport(ReportRows rows) {
        rows.readLastReport(report);
        rows.clear();
        sink.onReport(report);
      }

      @Override
      public boolean mightSelectFirm(int firm, long throughSequence) {
        return sink.mightSelectFirm(firm, throughSequence);
      }

      @Override
      public boolean isFull() {
        return sink.isFull();
      }
    };
  }
}
