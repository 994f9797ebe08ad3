package com.rivanne.node.matching;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.Hop;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.transport.Connection;
import java.util.ArrayDeque;

/**
 * Sends the results of one {@link GatewayChannel} in the order in which its requests were admitted.
 * A batch gets one frame, unless one of its requests was held. Owned by the shard's event loop.
 */
final class ResultSender {
  private final ShardLeader leader;
  private final Connection connection;
  private final Activity activity;
  // Of the admitted requests, in log order.
  private final PositionQueue positions = new PositionQueue();
  // The results of requests that did not enter the log, but follow one that is still in it.
  private final ArrayDeque<UnloggedResult> unloggedResults = new ArrayDeque<>();
  private long loggedCount;
  private long answeredLoggedCount;
  // The requests in the log that have been answered before their results.
  private int abandonedCount;
  // No later batch has had a held request.
  private long lastSplitBatchNumber;

  // Of the open frame.
  private final ByteWriter results = new ByteWriter();
  private long firstPosition;
  private int resultCount;
  private long arrivalTimeNs;
  private long lastProposalTimeNs;

  private record UnloggedResult(
      long precedingLoggedCount, Reason reason, long orderId, int tradingDay) {}

  ResultSender(ShardLeader leader, Connection connection, Activity activity) {
    this.leader = leader;
    this.connection = connection;
    this.activity = activity;
  }

  /** The open entry has taken the first {@code count} requests of {@code source}. */
  void addLoggedRequests(PositionQueue source, int count) {
    source.movePositions(count, positions);
    loggedCount += count;
  }

  /**
   * Answers the first request of {@code source} after those that are in the log now. {@link
   * #flushSplitBatch} must follow the last of a series.
   */
  void addUnloggedResult(PositionQueue source, Reason reason, long orderId, int tradingDay) {
    source.movePositions(1, positions);
    unloggedResults.add(new UnloggedResult(loggedCount, reason, orderId, tradingDay));
    releaseUnloggedResults();
  }

  /** The other results of its batch no longer wait for the request at {@code position}. */
  void onRequestHeld(long position) {
    lastSplitBatchNumber = PositionQueue.getBatchNumber(position);
    flushSplitBatch();
    if (PositionQueue.isLastOfBatch(position)) {
      // The gateway limits the batches that it has heard nothing of.
      beginFrame(position);
      connection.endFrame();
    }
  }

  /**
   * Takes the result of the oldest request in the log, which was proposed at {@code
   * proposalTimeNs}. {@link #flushSplitBatch} must follow the last of a series.
   */
  void addLoggedResult(Reason reason, long orderId, int tradingDay, long proposalTimeNs) {
    if (abandonedCount > 0) {
      abandonedCount--;
    } else {
      answerLoggedRequest(reason, orderId, tradingDay, proposalTimeNs);
    }
  }

  /** Answers the requests in the log as unknown, so that later ones need not wait for them. */
  void abandonLoggedRequests(long nowNs) {
    while (answeredLoggedCount < loggedCount) {
      abandonedCount++;
      answerLoggedRequest(Reason.TIMEOUT, OrderIds.NONE, 0, nowNs);
    }
    flushSplitBatch();
  }

  /** Sends the open frame if the next request of its batch may be held. */
  void flushSplitBatch() {
    if (resultCount > 0 && PositionQueue.getBatchNumber(firstPosition) <= lastSplitBatchNumber) {
      sendFrame();
    }
  }

  private void answerLoggedRequest(
      Reason reason, long orderId, int tradingDay, long proposalTimeNs) {
    answeredLoggedCount++;
    addResult(reason, orderId, tradingDay, proposalTimeNs);
    if (!unloggedResults.isEmpty()) {
      releaseUnloggedResults();
    }
  }

  private void releaseUnloggedResults() {
    while (!unloggedResults.isEmpty()
        && unloggedResults.getFirst().precedingLoggedCount() <= answeredLoggedCount) {
      UnloggedResult next = unloggedResults.removeFirst();
      addResult(next.reason(), next.orderId(), next.tradingDay(), leader.getPipeline().getTimeNs());
    }
  }

  private void addResult(Reason reason, long orderId, int tradingDay, long proposalTimeNs) {
    long position = positions.removePosition();
    if (resultCount > 0 && position != firstPosition + resultCount) {
      sendFrame();
    }
    if (resultCount++ == 0) {
      firstPosition = position;
      arrivalTimeNs = positions.getArrivalTimeNs();
    }
    lastProposalTimeNs = proposalTimeNs;
    BatchReply.writeResult(results, reason, orderId, tradingDay);
    if (PositionQueue.isLastOfBatch(position)) {
      sendFrame();
    }
  }

  private void sendFrame() {
    beginFrame(firstPosition).writeBytes(results);
    connection.endFrame();
    activity.recordHop(Hop.PROPOSAL_WAIT, lastProposalTimeNs - arrivalTimeNs, resultCount);
    results.clear();
    resultCount = 0;
  }

  private ByteWriter beginFrame(long position) {
    return BatchReply.beginResults(
        connection,
        leader.getShard(),
        leader.getTenure(),
        PositionQueue.getBatchNumber(position),
        PositionQueue.getIndex(position));
  }
}
