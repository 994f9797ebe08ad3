package com.rivanne.node.matching;

import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.ReportRows;
import com.rivanne.cluster.shard.ReportWriter;
import com.rivanne.transport.Connection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A request for past reports, and the unsent part of its answer. A scan's worker may append while
 * the event loop reads the request and the connection.
 */
final class ReportPage {
  private static final int MAX_FULL_FRAMES = 32;
  // The link also carries results, which must not wait behind a page.
  private static final int MAX_QUEUED_FULL_FRAMES = 2;
  // A gateway may end a page after any frame, for a cursor that is much nearer to the head.
  private static final long MAX_UNSENT_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MIN_FRAME_FRACTION = 16;

  private final Connection connection;
  private final PageRequest request;
  private final int maxFrameBytes;
  private final ReportWriter writer = new ReportWriter();
  private int remainingBytes;
  private long sentSequence;
  private long scannedSequence;
  private int scanCount;
  private long scanDurationNs;
  private long unsentDurationNs;

  ReportPage(Connection connection, PageRequest request, int maxFrameBytes) {
    this.connection = connection;
    this.request = request;
    this.maxFrameBytes = maxFrameBytes;
    remainingBytes = Math.clamp(request.maxBytes(), 1, MAX_FULL_FRAMES * maxFrameBytes);
    sentSequence = request.getAfterSequence();
    scannedSequence = sentSequence;
  }

  Connection getConnection() {
    return connection;
  }

  List<PageRequest.Part> getParts() {
    return request.parts();
  }

  /** Returns the sequence after which the next scan must continue this page. */
  long getScannedSequence() {
    return scannedSequence;
  }

  /** Returns the number of scans that have included this page, whether or not they reached it. */
  int getScanCount() {
    return scanCount;
  }

  /** Returns the total duration of the scans that have included this page. */
  long getScanDurationNs() {
    return scanDurationNs;
  }

  /** Notes a scan that started at or before {@link #getScannedSequence}. */
  void recordScan(long endSequence, long durationNs) {
    scanDurationNs += durationNs;
    unsentDurationNs += durationNs;
    scannedSequence = Math.max(scannedSequence, endSequence);
    scanCount++;
  }

  /** Returns whether the scan must end, so that a frame can be sent. */
  boolean appendReports(ReportRows rows) {
    writer.appendReports(rows);
    return writer.getByteCount() >= Math.min(maxFrameBytes, remainingBytes);
  }

  /** Returns whether the page has reached its size, or its link is slower than the scans. */
  boolean isFull() {
    return writer.getByteCount() >= remainingBytes
        || connection.getQueuedBytes() > (long) MAX_QUEUED_FULL_FRAMES * maxFrameBytes;
  }

  /** Returns whether there is enough progress for a frame that does not end the page. */
  boolean isFrameReady() {
    return writer.getByteCount() >= maxFrameBytes / MIN_FRAME_FRACTION
        || unsentDurationNs >= MAX_UNSENT_DURATION_NS;
  }

  void sendFrame(boolean endsPage) {
    remainingBytes -= writer.getByteCount();
    writer.sendPageFrame(connection, request, sentSequence, scannedSequence, endsPage);
    sentSequence = scannedSequence;
    unsentDurationNs = 0;
  }
}
