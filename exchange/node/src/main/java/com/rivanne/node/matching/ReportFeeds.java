package com.rivanne.node.matching;

import com.rivanne.cluster.shard.FeedFilter;
import com.rivanne.cluster.shard.ReportRows;
import com.rivanne.cluster.shard.ReportWriter;
import com.rivanne.history.ReportTarget;
import com.rivanne.matching.ShardState;
import com.rivanne.protocol.ReportKind;
import com.rivanne.transport.Connection;
import com.rivanne.transport.OffloadableConnection;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Streams a shard's new reports to each link that selects them. The state machine only appends a
 * row for each, and the loop that has the link's socket encodes them. A slow link never slows
 * matching: its frames are dropped, and its gateway fills the gap with pages. Owned by the shard's
 * event loop.
 */
final class ReportFeeds implements ReportTarget {
  private final ShardState state;
  private final int maxFrameBytes;
  private final int maxLinkBacklogBytes;
  private final ReportRouter router;
  // The links whose feeds got a report since the last flush. One can appear twice.
  private final IntArrayList writtenLinks = new IntArrayList();
  private @Nullable Feed[] feedsByLink = {};
  private long announcedEpoch;

  // Of the current report: its first link, and all its links if it has several.
  private int firstLinkIndex;
  private int @Nullable [] multipleLinks;

  ReportFeeds(ShardState state, MatchingConfig config, ReportRouter router) {
    this.router = router;
    this.state = state;
    maxFrameBytes = config.reportFrameBytes();
    maxLinkBacklogBytes = config.maxLinkBacklogBytes();
    announcedEpoch = state.getEpochs().getOpenEpoch();
  }

  /** Starts a feed at the head of the history, and announces that position. */
  Feed openFeed(int shard, OffloadableConnection connection, int linkIndex) {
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
    long openEpoch = state.getEpochs().getOpenEpoch();
    if (openEpoch != announcedEpoch) {
      announcedEpoch = openEpoch;
      Arrays.stream(feedsByLink).filter(Objects::nonNull).forEach(Feed::sendThroughHead);
    }
    for (int index = 0; index < writtenLinks.size(); index++) {
      int linkIndex = writtenLinks.getInt(index);
      if (!router.getRows(linkIndex).isEmpty()) {
        getFeed(linkIndex).sendThroughHead();
      }
    }
    writtenLinks.clear();
  }

  @Override
  public @Nullable ReportRows beginReport(int firm, ReportKind kind) {
    int[] links = router.findLinks(firm, kind);
    if (links.length == 0) {
      return null;
    }
    if (links.length > 1) {
      multipleLinks = links;
    }
    firstLinkIndex = links[0];
    return prepareRows(firstLinkIndex);
  }

  @Override
  public void endReport(ReportRows rows) {
    if (multipleLinks != null) {
      copyToOtherLinks(rows, multipleLinks);
      multipleLinks = null;
    }
    sendIfFull(firstLinkIndex, rows);
  }

  private void copyToOtherLinks(ReportRows source, int[] links) {
    for (int index = 1; index < links.length; index++) {
      ReportRows rows = prepareRows(links[index]);
      rows.appendLastReportOf(source);
      sendIfFull(links[index], rows);
    }
  }

  private ReportRows prepareRows(int linkIndex) {
    ReportRows rows = router.getRows(linkIndex);
    if (rows.isEmpty()) {
      writtenLinks.addInt(linkIndex);
    }
    return rows;
  }

  private void sendIfFull(int linkIndex, ReportRows rows) {
    if (rows.getByteCount() >= maxFrameBytes) {
      getFeed(linkIndex).sendFrame(rows.getLastSequence());
    }
  }

  private Feed getFeed(int linkIndex) {
    return Objects.requireNonNull(feedsByLink[linkIndex]);
  }

  /** The header of a feed frame; see {@link ReportWriter#sendFeed}. */
  private record FeedHeader(
      int shard, long filterVersion, long afterSequence, long throughSequence, long openEpoch) {
    void sendFrame(Connection target, ReportRows rows) {
      rows.packReports(
          ReportWriter.beginFeed(
              target, shard, filterVersion, afterSequence, throughSequence, openEpoch));
      target.endFrame();
    }
  }

  /** The feed of one link. Its frames, dropped ones included, cover adjacent sequence ranges. */
  final class Feed {
    private final int shard;
    private final OffloadableConnection connection;
    private final int linkIndex;
    private final FeedFilter filter;
    private long afterSequence = state.getHistory().getLastSequence();
    private boolean lastFrameDropped;

    private Feed(int shard, OffloadableConnection connection, int linkIndex) {
      this.shard = shard;
      this.connection = connection;
      this.linkIndex = linkIndex;
      filter = router.getFilter(linkIndex);
    }

    /** Must not be called while another shard of the loop applies an entry. */
    void sendThroughHead() {
      sendFrame(state.getHistory().getLastSequence());
    }

    /** Sends a frame if the last one was dropped, because only a later frame shows the gap. */
    void announceDroppedFrame() {
      if (lastFrameDropped) {
        sendThroughHead();
      }
    }

    private void sendFrame(long throughSequence) {
      lastFrameDropped = connection.getQueuedBytes() > maxLinkBacklogBytes;
      if (!lastFrameDropped) {
        long openEpoch = state.getEpochs().getOpenEpoch();
        if (connection.isOffloaded()) {
          offloadFrame(createHeader(throughSequence, openEpoch));
        } else {
          createHeader(throughSequence, openEpoch).sendFrame(connection, router.getRows(linkIndex));
        }
      }
      router.getRows(linkIndex).clear();
      afterSequence = throughSequence;
    }

    private FeedHeader createHeader(long throughSequence, long openEpoch) {
      return new FeedHeader(shard, filter.getVersion(), afterSequence, throughSequence, openEpoch);
    }

    private void offloadFrame(FeedHeader header) {
      ReportRows rows = router.takeRows(linkIndex);
      connection.offloadWrite(
          rows.getByteCount(),
          socket -> {
            header.sendFrame(socket, rows);
            router.recycleRows(rows);
          });
    }
  }
}
