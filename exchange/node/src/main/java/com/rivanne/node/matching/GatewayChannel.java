package com.rivanne.node.matching;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.Hop;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.Reason;
import com.rivanne.transport.Connection;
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
  private int resultCount;
  private long answeredBatchCount;
  private long fillEpoch;
  private long nextBatchNumber = 1;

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

  /** Takes the next request's result, and returns whether {@link #sendResults} is due. */
  boolean addResult(Reason reason, long orderId, int tradingDay) {
    BatchReply.writeResult(results, reason, orderId, tradingDay);
    return ++resultCount == unansweredBatches.elementLong();
  }

  /** Answers the oldest batch, whose last request was proposed at {@code proposalTimeNs}. */
  void sendResults(Activity activity, long proposalTimeNs) {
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
