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
  // Their number, which saves each batch two cache misses.
  private int unloggedCount;
  private final ResultBuffer singleResult = new ResultBuffer();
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
    unloggedCount++;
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
   * Takes the results of the oldest {@code count} requests in the log, which were proposed at
   * {@code proposalTimeNs}. {@link #flushSplitBatch} must follow the last of a series.
   */
  void addLoggedResults(ResultBuffer source, int count, long proposalTimeNs) {
    int skippedCount = Math.min(count, abandonedCount);
    abandonedCount -= skippedCount;
    source.removeResults(skippedCount);
    answerLoggedRequests(source, count - skippedCount, proposalTimeNs);
  }

  /** Answers the requests in the log as unknown, so that later ones need not wait for them. */
  void abandonLoggedRequests(long nowNs) {
    while (answeredLoggedCount < loggedCount) {
      abandonedCount++;
      answerLoggedRequests(storeResult(Reason.TIMEOUT, OrderIds.NONE, 0), 1, nowNs);
    }
    flushSplitBatch();
  }

  /** Sends the open frame if the next request of its batch may be held. */
  void flushSplitBatch() {
    if (resultCount > 0 && PositionQueue.getBatchNumber(firstPosition) <= lastSplitBatchNumber) {
      sendFrame();
    }
  }

  private void answerLoggedRequests(ResultBuffer source, int count, long proposalTimeNs) {
    for (int remainingCount = count; remainingCount > 0; ) {
      // An unlogged request is a run of its own, so no run passes it.
      int runLength = addRun(source, remainingCount, proposalTimeNs);
      remainingCount -= runLength;
      answeredLoggedCount += runLength;
      releaseUnloggedResults();
    }
  }

  private void releaseUnloggedResults() {
    while (unloggedCount > 0
        && unloggedResults.getFirst().precedingLoggedCount() <= answeredLoggedCount) {
      UnloggedResult next = unloggedResults.removeFirst();
      unloggedCount--;
      ResultBuffer source = storeResult(next.reason(), next.orderId(), next.tradingDay());
      addRun(source, 1, leader.getPipeline().getTimeNs());
    }
  }

  private ResultBuffer storeResult(Reason reason, long orderId, int tradingDay) {
    singleResult.onResult(reason, orderId, tradingDay);
    return singleResult;
  }

  /** Answers up to {@code maxCount} consecutive requests of one batch, and returns their number. */
  private int addRun(ResultBuffer source, int maxCount, long proposalTimeNs) {
    long position = positions.peekPosition();
    int count = positions.removeRun(maxCount);
    if (resultCount > 0 && position != firstPosition + resultCount) {
      sendFrame();
    }
    if (resultCount == 0) {
      firstPosition = position;
      arrivalTimeNs = positions.getArrivalTimeNs();
    }
    lastProposalTimeNs = proposalTimeNs;
    boolean endsBatch = PositionQueue.isLastOfBatch(position + count - 1);
    source.moveResults(count, endsBatch ? beginOpenFrame() : results);
    resultCount += count;
    if (endsBatch) {
      endOpenFrame();
    }
    return count;
  }

  private void sendFrame() {
    beginOpenFrame();
    endOpenFrame();
  }

  private ByteWriter beginOpenFrame() {
    ByteWriter frame = beginFrame(firstPosition);
    if (resultCount > 0) {
      frame.writeBytes(results);
      results.clear();
    }
    return frame;
  }

  private void endOpenFrame() {
    connection.endFrame();
    activity.recordHop(Hop.PROPOSAL_WAIT, lastProposalTimeNs - arrivalTimeNs, resultCount);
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
