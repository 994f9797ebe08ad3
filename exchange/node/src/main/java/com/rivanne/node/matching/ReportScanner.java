package com.rivanne.node.matching;

import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.history.ShardHistory;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Serves a leader's pages of past reports. After a failover every gateway loop needs the same range
 * for other firms, so consecutive scans, a <i>pass</i>, fill all waiting pages at once.
 *
 * <p>A pass never moves back: a page that arrives behind it waits for the next. A page stays in its
 * pass until it is full or has reached the head, and sends frames on the way. So sessions that keep
 * arriving cannot keep earlier ones from catching up. See
 * journal/decisions/gateway/shared-report-scans.md. Owned by the shard's event loop.
 */
public final class ReportScanner {
  // Pages share a pass if they are within this many sequences, and neither is much nearer to the
  // head. Other passes take turns, one scan each.
  private static final long MAX_JOIN_DISTANCE = 1 << 25;
  // A page sends a frame at least this often. If it is far from the head, that frame ends it, so
  // that its gateway loop can serve other cursors.
  private static final int MAX_SCANS_PER_FRAME = 32;
  private static final int PAUSE_PER_PASS_DURATION = 7;
  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final ShardHistory history;
  private final int maxFrameBytes;
  // At most one for each connection. The one that has waited longest for a turn comes first.
  private final List<ReportPage> pendingPages = new ArrayList<>();
  // No new pass starts during a pause.
  private boolean paused;
  private boolean scanning;
  private boolean stopped;

  public ReportScanner(EventLoop loop, ShardHistory history, int maxFrameBytes) {
    this.loop = loop;
    this.history = history;
    this.maxFrameBytes = maxFrameBytes;
  }

  /**
   * Sends a page in place of the connection's unfinished one. Feeds are flushed after every apply,
   * so a page cannot overtake a feed frame.
   */
  public void readPage(Connection connection, PageRequest request) {
    pendingPages.removeIf(earlier -> earlier.getConnection().equals(connection));
    ReportPage page = new ReportPage(connection, request, maxFrameBytes);
    if (!hasReports(page)) {
      page.sendFrame(/* endsPage= */ true);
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
      if (!hasReports(page) || page.getConnection().isClosed()) {
        finishPage(page);
      }
    }
    ReportPage first =
        pendingPages.stream()
            .filter(page -> !paused || page.getScanCount() > 0)
            .findFirst()
            .orElse(null);
    scanning = first != null;
    if (first == null) {
      return;
    }
    List<ReportPage> pages = selectPages(takeTurn(first));
    long startSequence = findLowestSequence(pages);
    long headSequence = history.getLastSequence();
    long startTimeNs = loop.getTimeNs();
    history
        .getReader()
        .scanReports(
            startSequence,
            new SharedScan(pages),
            endSequence -> {
              // After a stop, this can run on the event loop to which the shard has moved.
              if (!stopped) {
                long durationNs = loop.getTimeNs() - startTimeNs;
                pages.forEach(page -> page.recordScan(endSequence, durationNs));
                finishScan(pages, startSequence, endSequence >= headSequence);
              }
            });
  }

  /** Returns the pages near {@code first}, and moves them behind all others. */
  private List<ReportPage> takeTurn(ReportPage first) {
    long firstLag = getLag(first);
    long scanSequences = history.getReader().getSequencesPerScan();
    Predicate<ReportPage> isNear =
        page ->
            Math.abs(getLag(page) - firstLag) <= MAX_JOIN_DISTANCE
                && !PageRequest.isMuchNearer(getLag(page), firstLag, scanSequences)
                && !PageRequest.isMuchNearer(firstLag, getLag(page), scanSequences);
    List<ReportPage> nearby = pendingPages.stream().filter(isNear).toList();
    pendingPages.removeIf(isNear);
    pendingPages.addAll(nearby);
    return nearby;
  }

  /** Omits the pages behind a pass that has started. */
  private static List<ReportPage> selectPages(List<ReportPage> nearby) {
    List<ReportPage> started = nearby.stream().filter(page -> page.getScanCount() > 0).toList();
    long startSequence = findLowestSequence(started.isEmpty() ? nearby : started);
    return nearby.stream().filter(page -> page.getScannedSequence() >= startSequence).toList();
  }

  private static long findLowestSequence(List<ReportPage> pages) {
    return pages.stream().mapToLong(ReportPage::getScannedSequence).min().orElseThrow();
  }

  /** The gateway's backlog has what the shard has added since the scan that reached the head. */
  private void finishScan(List<ReportPage> pages, long startSequence, boolean hasReachedHead) {
    boolean isShared = pendingPages.size() > 1 || pages.getFirst().getParts().size() > 1;
    for (ReportPage page : pages.stream().filter(pendingPages::contains).toList()) {
      boolean isStalled = page.getScannedSequence() == startSequence;
      boolean isFrameDue = page.getScanCount() % MAX_SCANS_PER_FRAME == 0;
      if (hasReachedHead
          || isStalled
          || page.isFull()
          || (isFrameDue && getLag(page) > MAX_JOIN_DISTANCE)) {
        finishPage(page);
      } else if (isFrameDue || page.isFrameReady()) {
        page.sendFrame(/* endsPage= */ false);
      }
    }
    if (hasReachedHead && isShared && !paused) {
      startPause(pages.stream().mapToLong(ReportPage::getScanDurationNs).max().orElseThrow());
    }
    scanning = !pendingPages.isEmpty();
    if (scanning) {
      loop.schedule(0, this::startNextScan);
    }
  }

  private long getLag(ReportPage page) {
    return history.getLastSequence() - page.getScannedSequence();
  }

  /**
   * While sessions keep arriving, each needs the latest seconds. The pause lets them share the next
   * pass, and leaves CPU time to the event loops. A single reader causes none.
   */
  private void startPause(long passDurationNs) {
    paused = true;
    loop.schedule(
        Math.min(PAUSE_PER_PASS_DURATION * passDurationNs, MAX_PAUSE_NS),
        () -> {
          paused = false;
          if (!scanning) {
            startNextScan();
          }
        });
  }

  private void finishPage(ReportPage page) {
    pendingPages.remove(page);
    page.sendFrame(/* endsPage= */ true);
  }
}
