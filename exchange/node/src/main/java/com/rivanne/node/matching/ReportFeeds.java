package com.rivanne.node.matching;

import com.rivanne.cluster.shard.FeedFilter;
import com.rivanne.cluster.shard.ReportWriter;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.ReportSink;
import com.rivanne.matching.ShardState;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.transport.Connection;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Streams a shard's new reports to each link that selects them. The state machine only appends them
 * to one buffer, from which a separate pass routes them. A slow link never slows matching: its
 * frames are dropped, and its gateway fills the gap with pages. Owned by the shard's event loop.
 */
final class ReportFeeds implements ReportSink {
  private final ShardState state;
  private final MatchingConfig config;
  private final ReportRouter router;
  private final ByteWriter reports;
  private final ByteReader reader = new ByteReader();
  // The links that have got a report in the current pass.
  private final IntArrayList writtenLinks = new IntArrayList();
  private @Nullable Feed[] feedsByLink = {};
  private long announcedEpoch;

  ReportFeeds(ShardState state, MatchingConfig config, ReportRouter router) {
    this.router = router;
    this.state = state;
    this.config = config;
    reports = router.getReportBuffer();
    announcedEpoch = state.getEpochs().getOpenEpoch();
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
   * Sends the buffered reports, which must happen after each attempt to apply an entry. After a
   * seal, idle feeds also get a frame, with the open epoch.
   */
  void flushFeeds() {
    if (!reports.isEmpty()) {
      routeReports(state.getHistory().getLastSequence());
    }
    long openEpoch = state.getEpochs().getOpenEpoch();
    if (openEpoch != announcedEpoch) {
      announcedEpoch = openEpoch;
      Arrays.stream(feedsByLink).filter(Objects::nonNull).forEach(Feed::sendThroughHead);
    }
  }

  @Override
  public boolean isSelected(int firm, ReportKind kind) {
    return router.maySelect(firm, kind);
  }

  @Override
  public void onReport(ExecutionReport report) {
    PackedReport.writeReport(reports, report);
    if (reports.getLength() >= config.reportFrameBytes()) {
      routeReports(report.getSequence());
    }
  }

  /** Sends one frame to each link that selects a buffered report. */
  private void routeReports(long throughSequence) {
    byte[] bytes = reports.getArray();
    reader.wrap(bytes, 0, reports.getLength());
    while (reader.hasRemaining()) {
      int offset = reader.getPosition();
      int firm = PackedReport.skipReport(reader);
      for (int linkIndex : router.findLinks(firm, PackedReport.isFillAt(bytes, offset))) {
        Feed feed = Objects.requireNonNull(feedsByLink[linkIndex]);
        if (!feed.frameOpen) {
          writtenLinks.addInt(linkIndex);
          feed.beginFrame(throughSequence);
        }
        if (!feed.lastFrameDropped) {
          feed.frame.writeBytes(bytes, offset, reader.getPosition() - offset);
        }
      }
    }
    for (int index = 0; index < writtenLinks.size(); index++) {
      Objects.requireNonNull(feedsByLink[writtenLinks.getInt(index)]).endFrame();
    }
    writtenLinks.clear();
    reports.clear();
  }

  /** The feed of one link. Its frames, dropped ones included, cover adjacent sequence ranges. */
  final class Feed {
    private final int shard;
    private final Connection connection;
    private final int linkIndex;
    private final FeedFilter filter;
    // Valid while a frame is open and not dropped.
    private ByteWriter frame = reports;
    private boolean frameOpen;
    private long afterSequence = state.getHistory().getLastSequence();
    private boolean lastFrameDropped;

    private Feed(int shard, Connection connection, int linkIndex) {
      this.shard = shard;
      this.connection = connection;
      this.linkIndex = linkIndex;
      filter = router.getFilter(linkIndex);
    }

    /** Sends a frame without reports. Must not be called while an entry is being applied. */
    void sendThroughHead() {
      if (!reports.isEmpty()) {
        throw new IllegalStateException("shard " + shard + " would skip buffered reports");
      }
      beginFrame(state.getHistory().getLastSequence());
      endFrame();
    }

    /** Sends a frame if the last one was dropped, because only a later frame shows the gap. */
    void announceDroppedFrame() {
      if (lastFrameDropped) {
        sendThroughHead();
      }
    }

    private void beginFrame(long throughSequence) {
      frameOpen = true;
      lastFrameDropped = connection.getQueuedBytes() > config.maxLinkBacklogBytes();
      if (!lastFrameDropped) {
        frame =
            ReportWriter.beginFeed(
                connection,
                shard,
                filter.getVersion(),
                afterSequence,
                throughSequence,
                state.getEpochs().getOpenEpoch());
      }
      afterSequence = throughSequence;
    }

    private void endFrame() {
      frameOpen = false;
      if (!lastFrameDropped) {
        connection.endFrame();
      }
    }
  }
}
