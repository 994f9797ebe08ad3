package com.rivanne.node.matching;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.Hop;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.transport.Connection;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.agrona.collections.LongArrayQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state of one link for one shard and tenure. Owned by the shard's event loop. */
final class GatewayChannel {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayChannel.class);

  private final ShardLeader leader;
  private final Connection connection;
  private final ReportFeeds.Feed feed;
  private final RecordQueue records = new RecordQueue();
  // For each unanswered batch, its request count and then its arrival time.
  private final LongArrayQueue unansweredBatches = new LongArrayQueue();
  // The results so far of the oldest unanswered batch.
  private final ByteWriter results = new ByteWriter();
  // The results of requests that did not enter the log, but follow one that is still in it.
  private final ArrayDeque<HeldResult> heldResults = new ArrayDeque<>();
  private long loggedCount;
  private long answeredLoggedCount;
  // The requests in the log that have been answered before their results.
  private int abandonedCount;
  private int resultCount;
  private long answeredBatchCount;
  private long fillEpoch;
  private long nextBatchNumber = 1;

  private record HeldResult(
      long precedingLoggedCount, Reason reason, long orderId, int tradingDay) {}

  GatewayChannel(ShardLeader leader, Connection connection, ReportFeeds.Feed feed) {
    this.leader = leader;
    this.connection = connection;
    this.feed = feed;
  }

  ShardLeader getLeader() {
    return leader;
  }

  Connection getConnection() {
    return connection;
  }

  ReportFeeds.Feed getFeed() {
    return feed;
  }

  /**
   * Queues {@code batch} for the log, or returns false if it is not the next one of this tenure.
   */
  boolean acceptBatch(RequestBatch batch, ByteReader batchRecords) {
    if (batch.getTenure() != leader.getTenure() || batch.getBatchNumber() != nextBatchNumber) {
      return false;
    }
    if (leader.getPipeline().isFull()) {
      // "Busy" would be wrong for a resent batch that an earlier leader applied. After it
      // reconnects, the gateway sends the batch again.
      connection.close();
      return false;
    }
    unansweredBatches.addLong(batch.getRequestCount());
    unansweredBatches.addLong(leader.getPipeline().getTimeNs());
    fillEpoch = Math.max(fillEpoch, batch.getFillEpoch());
    leader.getPipeline().addBatch(this, batchRecords, batch.getRequestCount());
    nextBatchNumber++;
    return true;
  }

  /** Returns a condition that holds once every batch accepted so far is answered. */
  BooleanSupplier captureBacklog() {
    long acceptedBatchCount = nextBatchNumber - 1;
    return () -> answeredBatchCount >= acceptedBatchCount;
  }

  RecordQueue getRecords() {
    return records;
  }

  /** Returns the highest epoch of a fill that the gateway has reported, or 0. */
  long getFillEpoch() {
    return fillEpoch;
  }

  /** Closes the link, whose gateway has sent a batch that could not be decoded later. */
  void closeMalformed(MalformedDataException cause) {
    LOGGER.warn("closing the link of node {}: {}", connection.getPeerNodeId(), cause.getMessage());
    connection.close();
  }

  void onRequestsLogged(int requestCount) {
    loggedCount += requestCount;
  }

  /**
   * Takes the result of the oldest request in the log, which was proposed at {@code
   * proposalTimeNs}.
   */
  void addLoggedResult(
      Reason reason, long orderId, int tradingDay, Activity activity, long proposalTimeNs) {
    if (abandonedCount > 0) {
      abandonedCount--;
      return;
    }
    answerLoggedRequest(reason, orderId, tradingDay, activity, proposalTimeNs);
  }

  /** Answers the requests in the log as unknown, so that later ones need not wait for them. */
  void abandonLoggedRequests(Activity activity, long nowNs) {
    while (answeredLoggedCount < loggedCount) {
      abandonedCount++;
      answerLoggedRequest(Reason.TIMEOUT, OrderIds.NONE, 0, activity, nowNs);
    }
  }

  /**
   * Queues a result behind the logged requests, and {@code unreportedCount} that {@link
   * #onRequestsLogged} has yet to count.
   */
  void holdResult(int unreportedCount, Reason reason, long orderId, int tradingDay) {
    heldResults.add(new HeldResult(loggedCount + unreportedCount, reason, orderId, tradingDay));
  }

  /** Takes the held results that follow no unanswered request. */
  void releaseHeldResults(Activity activity, long nowNs) {
    while (!heldResults.isEmpty()
        && heldResults.getFirst().precedingLoggedCount() <= answeredLoggedCount) {
      HeldResult held = heldResults.removeFirst();
      addResult(held.reason(), held.orderId(), held.tradingDay(), activity, nowNs);
    }
  }

  private void answerLoggedRequest(
      Reason reason, long orderId, int tradingDay, Activity activity, long proposalTimeNs) {
    answeredLoggedCount++;
    addResult(reason, orderId, tradingDay, activity, proposalTimeNs);
    if (!heldResults.isEmpty()) {
      releaseHeldResults(activity, leader.getPipeline().getTimeNs());
    }
  }

  private void addResult(
      Reason reason, long orderId, int tradingDay, Activity activity, long proposalTimeNs) {
    BatchReply.writeResult(results, reason, orderId, tradingDay);
    if (++resultCount == unansweredBatches.elementLong()) {
      sendResults(activity, proposalTimeNs);
    }
  }

  /** Answers the oldest batch, whose last request was proposed at {@code proposalTimeNs}. */
  private void sendResults(Activity activity, long proposalTimeNs) {
    ByteWriter frame =
        BatchReply.beginResults(
            connection, leader.getShard(), leader.getTenure(), ++answeredBatchCount);
    frame.writeBytes(results);
    connection.endFrame();
    unansweredBatches.removeLong();
    long arrivalTimeNs = unansweredBatches.removeLong();
    activity.recordHop(Hop.PROPOSAL_WAIT, proposalTimeNs - arrivalTimeNs, resultCount);
    results.clear();
    resultCount = 0;
  }
}
