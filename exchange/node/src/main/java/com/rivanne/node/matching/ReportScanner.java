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
 * for other firms, so one scan fills all waiting pages that it passes. A page stays for the next
 * scans until it is full or has reached the head, so that they need not wait for a round trip. See
 * journal/decisions/gateway/shared-report-scans.md. Owned by the shard's event loop.
 */
public final class ReportScanner {
  private static final int MAX_PENDING_PAGES = 256;
  // The oldest page waits for those that trail it by up to this many sequences. Once they have
  // reached it, all advance together.
  private static final long MAX_JOIN_DISTANCE = 1 << 25;
  // After this many scans a page waits for no other, and is sent with any progress.
  private static final int MAX_SCANS_PER_PAGE = 32;
  private static final int PAUSE_PER_PASS_DURATION = 7;
  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final ShardHistory history;
  private final int maxPageBytes;
  // In order of arrival.
  private final List<ReportPage> pendingPages = new ArrayList<>();
  private long scanCount;
  // Of the scans since one last reached the head.
  private long passDurationNs;
  private boolean scanning;
  private boolean stopped;

  public ReportScanner(EventLoop loop, ShardHistory history, int maxPageBytes) {
    this.loop = loop;
    this.history = history;
    this.maxPageBytes = maxPageBytes;
  }

  /**
   * Sends a page, which is empty if too many are pending; the gateway then asks again. Feeds are
   * flushed after every apply, so a page cannot overtake a feed frame.
   */
  public void readPage(Connection connection, PageRequest request) {
    ReportPage page = new ReportPage(connection, request, maxPageBytes, scanCount);
    if (!hasReports(page) || pendingPages.size() == MAX_PENDING_PAGES) {
      page.sendPage();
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
    return page.getScannedSequence() >= history.getDays().getArchivedSequence()
        && page.getScannedSequence() < history.getLastSequence();
  }

  private void startNextScan() {
    if (stopped) {
      return;
    }
    for (ReportPage page : List.copyOf(pendingPages)) {
      if (!hasReports(page)) {
        answerPage(page);
      }
    }
    scanning = !pendingPages.isEmpty();
    if (!scanning) {
      return;
    }
    long startSequence = selectStartSequence();
    List<ReportPage> pages =
        pendingPages.stream().filter(page -> page.getScannedSequence() >= startSequence).toList();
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
    long distance = isOverdue(oldest) ? 0 : MAX_JOIN_DISTANCE;
    return pendingPages.stream()
        .mapToLong(ReportPage::getScannedSequence)
        .filter(sequence -> sequence >= oldest.getScannedSequence() - distance)
        .min()
        .orElseThrow();
  }

  private void finishScan(
      List<ReportPage> pages, long startSequence, long endSequence, long durationNs) {
    boolean isShared = pendingPages.size() > 1;
    for (ReportPage page : pages) {
      page.recordScan(endSequence);
      boolean isStalled = page.getScannedSequence() == startSequence;
      if (page.isFull()
          || !hasReports(page)
          || isStalled
          || (page.hasAdvanced() && isOverdue(page))) {
        answerPage(page);
      }
    }
    passDurationNs += durationNs;
    long pauseNs = endSequence >= history.getLastSequence() ? finishPass(isShared) : 0;
    scanning = pauseNs > 0 || !pendingPages.isEmpty();
    if (scanning) {
      loop.schedule(pauseNs, this::startNextScan);
    }
  }

  /**
   * Returns the pause after a pass that has reached the head. While sessions keep arriving, each
   * needs the latest seconds. The pause lets them share the next pass, and leaves CPU time to the
   * event loops. A single reader gets none, and neither does a page that the last scan left.
   */
  private long finishPass(boolean isShared) {
    long pauseNs = Math.min(PAUSE_PER_PASS_DURATION * passDurationNs, MAX_PAUSE_NS);
    passDurationNs = 0;
    boolean hasEarlierPage =
        !pendingPages.isEmpty() && pendingPages.getFirst().getFirstScanNumber() < scanCount;
    return isShared && !hasEarlierPage ? pauseNs : 0;
  }

  private boolean isOverdue(ReportPage page) {
    return scanCount - page.getFirstScanNumber() >= MAX_SCANS_PER_PAGE;
  }

  private void answerPage(ReportPage page) {
    pendingPages.remove(page);
    page.sendPage();
  }
}
