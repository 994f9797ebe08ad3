package com.rivanne.node.matching;

import com.rivanne.cluster.shard.FeedFilter;
import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.cluster.shard.ReportWriter;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.transport.Connection;

/** A request for past reports, and its answer so far. Used by one thread at a time. */
final class ReportPage {
  private final Connection connection;
  private final PageRequest request;
  private final int maxBytes;
  private final long firstScanNumber;
  private final ReportWriter writer = new ReportWriter();
  private final FeedFilter filter = new FeedFilter();
  private long lastSequence;
  private long scannedSequence;

  ReportPage(Connection connection, PageRequest request, int maxBytes, long firstScanNumber) {
    this.connection = connection;
    this.request = request;
    this.maxBytes = Math.clamp(request.maxBytes(), 1, maxBytes);
    this.firstScanNumber = firstScanNumber;
    scannedSequence = request.afterSequence();
    filter.addSelection(request.selection());
  }

  /** Returns the sequence after which the next scan must continue this page. */
  long getScannedSequence() {
    return scannedSequence;
  }

  /** Notes a scan that started at or before {@link #getScannedSequence}. */
  void recordScan(long endSequence) {
    scannedSequence = Math.max(scannedSequence, endSequence);
  }

  boolean hasAdvanced() {
    return scannedSequence > request.afterSequence();
  }

  ReportSelection getSelection() {
    return request.selection();
  }

  /** Returns the number of the first scan that started after the request had arrived. */
  long getFirstScanNumber() {
    return firstScanNumber;
  }

  /** Appends {@code report} if the request selects it, and returns whether it does. */
  boolean offerReport(ExecutionReport report) {
    if (!filter.isSelected(report.getFirm(), report.getKind())
        || report.getSequence() <= scannedSequence) {
      return false;
    }
    writer.appendReport(report);
    lastSequence = report.getSequence();
    return true;
  }

  boolean isFull() {
    return writer.getByteCount() >= maxBytes;
  }

  /** A full page ends at its last report, however far the scan has continued. */
  void sendPage() {
    writer.sendPage(connection, request, isFull() ? lastSequence : scannedSequence);
  }
}
