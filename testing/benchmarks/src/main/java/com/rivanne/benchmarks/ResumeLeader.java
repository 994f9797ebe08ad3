package com.rivanne.benchmarks;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.shard.FeedFilter;
import com.rivanne.cluster.shard.FeedUpdate;
import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.Ping;
import com.rivanne.cluster.shard.ReportWriter;
import com.rivanne.cluster.shard.ShardMessageType;
import com.rivanne.codec.ByteReader;
import com.rivanne.history.ShardHistory;
import com.rivanne.node.matching.MatchingConfig;
import com.rivanne.node.matching.ReportScanner;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * The leader of {@link ResumeBenchmark}: a real history and {@link ReportScanner} on a simulated
 * loop. A scan takes its measured CPU time, multiplied by {@code slowdown}, in simulated time.
 */
final class ResumeLeader {
  private final EventLoop loop;
  private final HistoryHost historyHost;
  private final ShardHistory history;
  private final ReportScanner scanner;
  private final double slowdown;
  private final List<Link> links = new ArrayList<>();
  private long lastScanNs;
  private long totalScanNs;
  private long scanCount;
  private long requestCount;

  ResumeLeader(SimulatedHost host, ShardGroup shards, double slowdown) {
    this.slowdown = slowdown;
    loop = host.getEventLoop(0);
    historyHost = shards.getHost();
    history = shards.getState(0).getHistory();
    scanner = new ReportScanner(loop, history, MatchingConfig.DEFAULT.reportFrameBytes());
    // A scan's time is known only afterwards, so each waits for that of its predecessor.
    historyHost.setReportWorker(scan -> loop.schedule(lastScanNs, () -> runScan(scan)));
    host.listen(0, ServiceId.SHARD, Link::new);
  }

  long getLastSequence() {
    return history.getLastSequence();
  }

  void addFill(ExecutionReport fill) {
    for (Link link : links) {
      if (link.filter.isSelected(fill.getFirm(), fill.getKind())) {
        link.reports.appendReport(fill);
      }
    }
  }

  void flushFeeds() {
    links.forEach(Link::sendFeed);
  }

  String describeWork() {
    return String.format(
        "page_requests=%d scans=%d scan_s=%.2f", requestCount, scanCount, totalScanNs / 1e9);
  }

  private void runScan(Runnable scan) {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    scan.run();
    long cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    lastScanNs = (long) (slowdown * cpuNs);
    totalScanNs += lastScanNs;
    scanCount++;
    historyHost.runCompletions();
  }

  private final class Link implements ConnectionHandler {
    private final Connection connection;
    private final FeedFilter filter = new FeedFilter();
    private final ReportWriter reports = new ReportWriter();
    private long feedSequence = getLastSequence();

    Link(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onOpen(Connection opened) {
      links.add(this);
      new LeadershipNotice(0, 1, true).send(connection);
      sendFeed();
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      switch (ShardMessageType.readFrom(frame)) {
        case PING -> Ping.sendAnswer(connection, Ping.NO_SHARD);
        case FEED_UPDATE -> {
          filter.applyUpdate(FeedUpdate.readFrom(frame));
          sendFeed();
        }
        case PAGE_REQUEST -> {
          requestCount++;
          scanner.readPage(connection, PageRequest.readFrom(frame));
        }
        default -> {}
      }
    }

    void sendFeed() {
      reports.sendFeed(connection, 0, filter.getVersion(), feedSequence, getLastSequence(), 1);
      feedSequence = getLastSequence();
    }
  }
}
