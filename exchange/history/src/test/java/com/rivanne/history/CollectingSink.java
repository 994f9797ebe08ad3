package com.rivanne.history;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReportKind;
import java.util.ArrayList;
import java.util.List;

/** Collects the text of one firm's reports, or of all firms' if {@code firm} is 0. */
record CollectingSink(int firm, int capacity, List<String> reports) implements ReportSink {
  CollectingSink(int firm, int capacity) {
    this(firm, capacity, new ArrayList<>());
  }

  @Override
  public boolean isSelected(int reportFirm, ReportKind kind) {
    return mightSelectFirm(reportFirm, Long.MAX_VALUE);
  }

  @Override
  public boolean mightSelectFirm(int reportFirm, long throughSequence) {
    return firm == 0 || firm == reportFirm;
  }

  @Override
  public void onReport(ExecutionReport report) {
    reports.add(report.toString());
  }

  @Override
  public boolean isFull() {
    return reports.size() >= capacity;
  }
}
