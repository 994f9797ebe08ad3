package com.rivanne.node.matching;

import com.rivanne.cluster.shard.FeedFilter;
import com.rivanne.cluster.shard.ReportWriter;
import com.rivanne.history.ReportSink;
import com.rivanne.matching.ShardState;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReportKind;
import com.rivanne.transport.Connection;
import java.util.Arrays;

/**
 * Streams a shard's new reports to each link that selects them. A slow link never slows matching:
 * its frames are dropped, and its gateway fills the gap with pages. Owned by the shard's event
 * loop.
 */
final class ReportFeeds implements ReportSink {
  private final ShardState state;
  private final MatchingConfig config;
  private Feed[] feeds = {};
  private long announcedEpoch;

  ReportFeeds(ShardState state, MatchingConfig config) {
    this.state = state;
    this.config = config;
    this.announcedEpoch = state.getEpochs().getOpenEpoch();
  }

  /** Starts a feed at the head of the history, and announces that position. */
  Feed openFeed(int shard, Connection connection, FeedFilter filter) {
    Feed feed = new Feed(shard, connection, filter);
    feeds = Arrays.copyOf(feeds, feeds.length + 1);
    feeds[feeds.length - 1] = feed;
    feed.sendThroughHead();
    return feed;
  }

  void closeFeed(Feed closed) {
    feeds = Arrays.stream(feeds).filter(feed -> !feed.equals(closed)).toArray(Feed[]::new);
  }

  /** Sends the buffered reports. After a seal, idle feeds also get a frame, with the open epoch. */
  void flushFeeds() {
    long openEpoch = state.getEpochs().getOpenEpoch();
    for (Feed feed : feeds) {
      if (openEpoch != announcedEpoch || !feed.writer.isEmpty()) {
        feed.sendThroughHead();
      }
    }
    announcedEpoch = openEpoch;
  }

  @Override
  public boolean isSelected(int firm, ReportKind kind) {
    for (Feed feed : feeds) {
      if (feed.filter.isSelected(firm, kind)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void onReport(ExecutionReport report) {
    for (Feed feed : feeds) {
      if (feed.filter.isSelected(report.getFirm(), report.getKind())) {
        feed.appendReport(report);
      }
    }
  }

  /** The feed of one link. Its frames, dropped ones included, cover adjacent sequence ranges. */
  final class Feed {
    private final int shard;
    private final Connection connection;
    private final FeedFilter filter;
    private final ReportWriter writer = new ReportWriter();
    private long afterSequence = state.getHistory().getLastSequence();
    private boolean lastFrameDropped;

    private Feed(int shard, Connection connection, FeedFilter filter) {
      this.shard = shard;
      this.connection = connection;
      this.filter = filter;
    }

    void sendThroughHead() {
      sendFrame(state.getHistory().getLastSequence());
    }

    /** Sends a frame if the last one was dropped, because only a later frame shows the gap. */
    void revealGap() {
      if (lastFrameDropped) {
        sendThroughHead();
      }
    }

    private void appendReport(ExecutionReport report) {
      writer.appendReport(report);
      if (writer.getByteCount() >= config.reportFrameBytes()) {
        sendFrame(report.getSequence());
      }
    }

    private void sendFrame(long throughSequence) {
      lastFrameDropped = connection.getQueuedBytes() > config.maxLinkBacklogBytes();
      if (lastFrameDropped) {
        writer.clear();
      } else {
        long openEpoch = state.getEpochs().getOpenEpoch();
        writer.sendFeed(
            connection, shard, filter.getVersion(), afterSequence, throughSequence, openEpoch);
      }
      afterSequence = throughSequence;
    }
  }
}
