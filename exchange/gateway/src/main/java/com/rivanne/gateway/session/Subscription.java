package com.rivanne.gateway.session;

import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A session's selection of reports and nets, and its cursor in each shard's reports. Loop-owned.
 */
public final class Subscription {
  private final Session session;
  private final Subscribe request;
  private final long filterVersion;
  private final long[] cursors;
  private final boolean[] liveShards;
  private long netsStartEpoch;
  private int unresolvedCount;
  private Runnable startListener = () -> {};
  private boolean receivingPage;

  public Subscription(Session session, Subscribe request, long filterVersion) {
    this.session = session;
    this.request = request;
    this.filterVersion = filterVersion;
    cursors = request.reportSequences().clone();
    liveShards = new boolean[cursors.length];
    netsStartEpoch = request.settledEpoch();
    if (hasReports()) {
      unresolvedCount = (int) Arrays.stream(cursors).filter(cursor -> cursor < 0).count();
    }
    if (hasTopic(ReportTopic.NETS) && netsStartEpoch < 0) {
      unresolvedCount++;
    }
  }

  public Session getSession() {
    return session;
  }

  /** Returns the selection and the cursor with which the client subscribed. */
  public Subscribe getRequest() {
    return request;
  }

  /** Returns the first version of the feed filter that covers this subscription. */
  public long getFilterVersion() {
    return filterVersion;
  }

  public boolean hasTopic(ReportTopic topic) {
    return topic.isSelectedBy(request.topicMask());
  }

  public boolean hasReports() {
    return hasTopic(ReportTopic.FILLS) || hasTopic(ReportTopic.ORDER_EVENTS);
  }

  /** Returns the firms selected for {@code topic}. */
  public FirmSet getFirms(ReportTopic topic) {
    return hasTopic(topic) ? request.firms() : FirmSet.EMPTY;
  }

  /**
   * Returns whether no selected position is still "now" or "oldest". No event may be sent before
   * that, because both would mean a later position when the client resumes from the event's cursor.
   */
  public boolean isStarted() {
    return unresolvedCount == 0;
  }

  /** Runs {@code listener} once {@link #isStarted} holds, which can be during this call. */
  public void setStartListener(Runnable listener) {
    startListener = listener;
    if (isStarted()) {
      listener.run();
    }
  }

  /** Returns the epoch after which nets start, which can be a constant of {@link Subscribe}. */
  public long getNetsStartEpoch() {
    return netsStartEpoch;
  }

  /** Replaces the nets' "now" or "oldest" by {@code epoch}. Call it at most once. */
  public void resolveNetsStart(long epoch) {
    netsStartEpoch = epoch;
    countResolvedPosition();
  }

  /** Replaces "from now" by {@code position}, and "oldest" by {@code archivedSequence}. */
  public void resolveCursor(int shard, long position, long archivedSequence) {
    if (cursors[shard] < 0) {
      cursors[shard] = cursors[shard] == Subscribe.FROM_NOW ? position : archivedSequence;
      countResolvedPosition();
    }
  }

  /**
   * Returns a report sequence through which everything selected was sent, or a negative constant of
   * {@link Subscribe}. While the shard is live, the same holds for the position of its feed.
   */
  public long getCursor(int shard) {
    return cursors[shard];
  }

  public void advanceCursor(int shard, long reportSequence) {
    cursors[shard] = Math.max(cursors[shard], reportSequence);
  }

  /** Returns false, with the session closed, if the client would miss reports that are archived. */
  public boolean checkArchivedReports(int shard, long archivedSequence) {
    if (cursors[shard] < archivedSequence) {
      refuseArchivedCursor();
    }
    return !session.isClosed();
  }

  public void refuseArchivedCursor() {
    if (!session.isClosed()) {
      session.closeWithError(
          SessionError.Code.INVALID_CURSOR, "the cursor lies in an archived trading day");
    }
  }

  public boolean isLive(int shard) {
    return liveShards[shard];
  }

  /** Returns whether no shard's reports are joining or lagging. */
  boolean hasCaughtUp() {
    return !hasReports() || IntStream.range(0, liveShards.length).allMatch(this::isLive);
  }

  public void setLive(int shard, boolean live) {
    liveShards[shard] = live;
  }

  /** Returns whether the page that is being delivered at this moment is for this subscription. */
  public boolean isReceivingPage() {
    return receivingPage;
  }

  public void setReceivingPage(boolean receiving) {
    receivingPage = receiving;
  }

  private void countResolvedPosition() {
    if (--unresolvedCount == 0) {
      startListener.run();
    }
  }
}
