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
  private boolean receivingPage;

  public Subscription(Session session, Subscribe request, long filterVersion) {
    this.session = session;
    this.request = request;
    this.filterVersion = filterVersion;
    cursors =
        Arrays.stream(request.reportSequences())
            .map(sequence -> sequence == Subscribe.FROM_OLDEST ? 0 : sequence)
            .toArray();
    liveShards = new boolean[cursors.length];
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
   * Returns a report sequence through which everything selected was sent, or {@link
   * Subscribe#FROM_NOW}. While the shard is live, the same holds for the position of its feed.
   */
  public long getCursor(int shard) {
    return cursors[shard];
  }

  public void advanceCursor(int shard, long reportSequence) {
    cursors[shard] = Math.max(cursors[shard], reportSequence);
  }

  /** Returns false, with the session closed, if the client would miss reports that are archived. */
  public boolean trySkipArchivedReports(int shard, long archivedSequence) {
    if (cursors[shard] == 0 && request.reportSequences()[shard] == Subscribe.FROM_OLDEST) {
      cursors[shard] = archivedSequence;
    }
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
}
