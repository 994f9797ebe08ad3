package com.rivanne.node.matching;

import com.rivanne.cluster.shard.ReportRows;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.history.ReportTarget;
import com.rivanne.protocol.ReportKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fills several pages from one range of a shard's history, until one of them must send a frame.
 * Used by one thread at a time.
 */
final class SharedScan implements ReportTarget {
  private final List<ReportPage> pages;
  private final ReportRows singleRow = new ReportRows();
  // Built at the first report, and so by the worker unless the scan is short.
  private @Nullable PageIndex fillIndex;
  private @Nullable PageIndex orderEventIndex;
  // Of the current report.
  private int reportFirm;
  private boolean isFill;
  private boolean isFrameFull;

  SharedScan(List<ReportPage> pages) {
    this.pages = pages;
  }

  @Override
  public @Nullable ReportRows beginReport(int firm, ReportKind kind) {
    reportFirm = firm;
    isFill = kind == ReportKind.FILL;
    return getIndex(isFill).isSelected(firm, Long.MAX_VALUE) ? singleRow : null;
  }

  @Override
  public void endReport(ReportRows rows) {
    isFrameFull |= getIndex(isFill).appendReport(reportFirm, rows);
    rows.clear();
  }

  @Override
  public boolean mightSelectFirm(int firm, long throughSequence) {
    return getIndex(/* ofFills= */ true).isSelected(firm, throughSequence)
        || getIndex(/* ofFills= */ false).isSelected(firm, throughSequence);
  }

  @Override
  public boolean isFull() {
    return isFrameFull;
  }

  private PageIndex getIndex(boolean ofFills) {
    if (fillIndex == null || orderEventIndex == null) {
      fillIndex = new PageIndex(pages, ReportSelection::fillFirms);
      orderEventIndex = new PageIndex(pages, ReportSelection::orderEventFirms);
    }
    return ofFills ? fillIndex : orderEventIndex;
  }
}
