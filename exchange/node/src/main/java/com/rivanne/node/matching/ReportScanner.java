package com.rivanne.node.matching;

import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.history.ShardHistory;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Serves a leader's pages of past reports. After a failover every gateway loop needs the same range
 * for other firms, so one scan answers all waiting requests that it passes. See
 * journal/decisions/gateway/shared-report-scans.md. Owned by the shard's event loop.
 */
final class ReportScanner {
  private static final int MAX_PENDING_PAGES = 256;
  // The oldest request waits for those that trail it by up to this many sequences, but only for a
  // few scans. Once they have reached it, all advance together.
  private static final long MAX_JOIN_DISTANCE = 1 << 22;
  private static final int MAX_SKIPPED_SCANS = 8;
  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(30);

  private final EventLoop loop;
  private final ShardHistory history;
  private final int maxPageBytes;
  // In order of arrival.
  private final List<ReportPage> pendingPages = new ArrayList<>();
  private long scanCount;
  private boolean scanning;
  private boolean stopped;

  ReportScanner(EventLoop loop, ShardHistory history, int maxPageBytes) {
    this.loop = loop;
    this.history = history;
    this.maxPageBytes = maxPageBytes;
  }

  /**
   * Sends a page, which is empty if too many are pending; the gateway then asks again. Feeds are
   * flushed after every apply, so a page cannot overtake a feed frame.
   */
  void readPage(Connection connection, PageRequest request) {
    ReportPage page = new ReportPage(connection, request, maxPageBytes, scanCount);
    if (!hasReports(page) || pendingPages.size() == MAX_PENDING_PAGES) {
      page.sendPage(request.afterSequence());
      return;
    }
    pendingPages.add(page);
    if (!scanning) {
      startNextScan();
    }
  }

  /** Drops the pending requests, which gateways repeat to the next leader. */
  void stop() {
    stopped = true;
  }

  private boolean hasReports(ReportPage page) {
    return page.getAfterSequence() >= history.getDays().getArchivedSequence()
        && page.getAfterSequence() < history.getLastSequence();
  }

  private void startNextScan() {
    if (stopped) {
      return;
    }
    for (ReportPage page : List.copyOf(pendingPages)) {
      if (!hasReports(page)) {
        answerPage(page, page.getAfterSequence());
      }
    }
    scanning = !pendingPages.isEmpty();
    if (!scanning) {
      return;
    }
    long startSequence = selectStartSequence();
    List<ReportPage> pages =
        pendingPages.stream().filter(page -> page.getAfterSequence() >= startSequence).toList();
    long startTimeNs = loop.getTimeNs();
    scanCount++;
    history
        .getReader()
        .readReports(
            startSequence,
            new SharedScan(pages),
            endSequence -> {
              // After a stop, this can run on the event loop to which the shard has moved.
              if (!stopped) {
                finishScan(pages, startSequence, endSequence, loop.getTimeNs() - startTimeNs);
              }
            });
  }

  private long selectStartSequence() {
    ReportPage oldest = pendingPages.getFirst();
    long distance =
        scanCount - oldest.getFirstScanNumber() < MAX_SKIPPED_SCANS ? MAX_JOIN_DISTANCE : 0;
    return pendingPages.stream()
        .mapToLong(ReportPage::getAfterSequence)
        .filter(sequence -> sequence >= oldest.getAfterSequence() - distance)
        .min()
        .orElseThrow();
  }

  private void finishScan(
      List<ReportPage> pages, long startSequence, long endSequence, long durationNs) {
    // The pause lets the answered gateways ask again before the next scan, and leaves CPU time to
    // the event loops. A single reader gets none.
    long pauseNs = pendingPages.size() > 1 ? Math.min(durationNs, MAX_PAUSE_NS) : 0;
    for (ReportPage page : pages) {
      if (page.getAfterSequence() < endSequence || page.getAfterSequence() == startSequence) {
        answerPage(page, endSequence);
      }
    }
    scanning = pauseNs > 0 || !pendingPages.isEmpty();
    if (scanning) {
      loop.schedule(pauseNs, this::startNextScan);
    }
  }

  private void answerPage(ReportPage page, long scannedSequence) {
    pendingPages.remove(page);
    page.sendPage(scannedSequence);
  }
}
