package com.rivanne.node.matching;

import com.rivanne.cluster.shard.FeedFilter;
import com.rivanne.history.ReportSink;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReportKind;
import java.util.ArrayList;
import java.util.List;

/** Fills several pages from one pass over a shard's history. Used by one thread at a time. */
final class SharedScan implements ReportSink {
  private final List<ReportPage> openPages;
  private final FeedFilter unionFilter = new FeedFilter();
  private long lastSequence;
  private boolean hasFullPage;
  private boolean finished;

  SharedScan(List<ReportPage> pages) {
    openPages = new ArrayList<>(pages);
    pages.forEach(page -> unionFilter.addSelection(page.getSelection()));
  }

  @Override
  public boolean isSelected(int firm, ReportKind kind) {
    return unionFilter.isSelected(firm, kind);
  }

  @Override
  public void onReport(ExecutionReport report) {
    lastSequence = report.getSequence();
    for (ReportPage page : openPages) {
      hasFullPage |= page.offerReport(report) && page.isFull();
    }
  }

  /** Closes full pages, between two events. Pages that it has not reached do not prolong a scan. */
  @Override
  public boolean isFull() {
    if (hasFullPage) {
      hasFullPage = false;
      openPages.removeIf(ReportPage::isFull);
      finished = openPages.stream().allMatch(page -> page.getScannedSequence() >= lastSequence);
    }
    return finished;
  }
}
