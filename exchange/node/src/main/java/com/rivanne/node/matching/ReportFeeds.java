package com.rivanne.node.matching;

import com.rivanne.cluster.shard.FeedFilter;
import com.rivanne.cluster.shard.ReportWriter;
import com.rivanne.history.ReportSink;
import com.rivanne.matching.ShardState;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReportKind;
import com.rivanne.transport.Connection;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Streams a shard's new reports to each link that selects them. A slow link never slows matching:
 * its frames are dropped, and its gateway fills the gap with pages. Owned by the shard's event
 * loop.
 */
final class ReportFeeds implements ReportSink {
  private final ShardState state;
  private final MatchingConfig config;
  private final ReportRouter router;
  // The links whose feeds got a report since the last flush. One can appear twice.
  private final IntArrayList writtenLinks = new IntArrayList();
  // Always empty.
  private final ReportWriter noReports = new ReportWriter();
  private @Nullable Feed[] feedsByLink = {};
  private long announcedEpoch;

  ReportFeeds(ShardState state, MatchingConfig config, ReportRouter router) {
    this.router = router;
    this.state = state;
    this.config = config;
    this.announcedEpoch = state.getEpochs().getOpenEpoch();
  }

  /** Starts a feed at the head of the history, and announces that position. */
  Feed openFeed(int shard, Connection connection, int linkIndex) {
    Feed feed = new Feed(shard, connection, linkIndex);
    feedsByLink = Arrays.copyOf(feedsByLink, Math.max(feedsByLink.length, linkIndex + 1));
    feedsByLink[linkIndex] = feed;
    feed.sendThroughHead();
    return feed;
  }

  /** Ends {@code closed} at the head, so that a successor's feed can continue it without a gap. */
  void closeFeed(Feed closed) {
    closed.sendThroughHead();
    feedsByLink[closed.linkIndex] = null;
  }

  /**
   * Sends the buffered reports, which must happen before another shard of the loop applies an
   * entry. After a seal, idle feeds also get a frame, with the open epoch.
   */
  void flushFeeds() {
    long openEpoch = state.getEpochs().getOpenEpoch();
    if (openEpoch != announcedEpoch) {
      Arrays.stream(feedsByLink).filter(Objects::nonNull).forEach(Feed::sendThroughHead);
    }
    for (int index = 0; index < writtenLinks.size(); index++) {
      Feed feed = feedsByLink[writtenLinks.getInt(index)];
      if (feed != null && feed.hasReports) {
        feed.sendThroughHead();
      }
    }
    writtenLinks.clear();
    announcedEpoch = openEpoch;
  }

  @Override
  public boolean isSelected(int firm, ReportKind kind) {
    return router.findLinks(firm, kind).length > 0;
  }

  @Override
  public void onReport(ExecutionReport report) {
    for (int linkIndex : router.findLinks(report.getFirm(), report.getKind())) {
      Objects.requireNonNull(feedsByLink[linkIndex]).appendReport(report);
    }
  }

  /** The feed of one link. Its frames, dropped ones included, cover adjacent sequence ranges. */
  final class Feed {
    private final int shard;
    private final Connection connection;
    private final int linkIndex;
    private final FeedFilter filter;
    private final ReportWriter sharedWriter;
    // Whether the content of sharedWriter is this feed's.
    private boolean hasReports;
    private long afterSequence = state.getHistory().getLastSequence();
    private boolean lastFrameDropped;

    private Feed(int shard, Connection connection, int linkIndex) {
      this.shard = shard;
      this.connection = connection;
      this.linkIndex = linkIndex;
      filter = router.getFilter(linkIndex);
      sharedWriter = router.getWriter(linkIndex);
    }

    void sendThroughHead() {
      sendFrame(state.getHistory().getLastSequence());
    }

    /** Sends a frame if the last one was dropped, because only a later frame shows the gap. */
    void announceDroppedFrame() {
      if (lastFrameDropped) {
        sendThroughHead();
      }
    }

    private void appendReport(ExecutionReport report) {
      if (!hasReports) {
        if (!sharedWriter.isEmpty()) {
          throw new IllegalStateException("link " + linkIndex + " has another shard's reports");
        }
        hasReports = true;
        writtenLinks.addInt(linkIndex);
      }
      sharedWriter.appendReport(report);
      if (sharedWriter.getByteCount() >= config.reportFrameBytes()) {
        sendFrame(report.getSequence());
      }
    }

    private void sendFrame(long throughSequence) {
      ReportWriter writer = hasReports ? sharedWriter : noReports;
      hasReports = false;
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
