package com.rivanne.node.matching;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.status.Activity;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state of one link for one shard and tenure. Owned by the shard's event loop. */
final class GatewayChannel {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayChannel.class);

  private final ShardLeader leader;
  private final Connection connection;
  private final ReportFeeds.Feed feed;
  private final ResultSender results;
  private final RecordQueue records = new RecordQueue(this);
  // By stream ID, a request that has to wait and the later ones of its stream. None is empty.
  private final Long2ObjectHashMap<RecordQueue> heldStreams = new Long2ObjectHashMap<>();
  private long fillEpoch;
  private long nextBatchNumber = 1;
  private long confirmedBatchNumber;

  GatewayChannel(
      ShardLeader leader, Connection connection, ReportFeeds.Feed feed, Activity activity) {
    this.leader = leader;
    this.connection = connection;
    this.feed = feed;
    results = new ResultSender(leader, connection, activity);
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
    fillEpoch = Math.max(fillEpoch, batch.getFillEpoch());
    leader.getPipeline().addBatch(records, batch, batchRecords);
    nextBatchNumber++;
    return true;
  }

  /** Returns a condition that holds once every batch accepted so far is admitted or answered. */
  BooleanSupplier captureBacklog() {
    long batchNumber = getLastBatchNumber();
    return () ->
        records.isPastBatch(batchNumber)
            && heldStreams.values().stream().allMatch(held -> held.isPastBatch(batchNumber));
  }

  long getLastBatchNumber() {
    return nextBatchNumber - 1;
  }

  /** Notes that a majority has confirmed the leadership since that batch arrived. */
  void setConfirmedBatchNumber(long batchNumber) {
    confirmedBatchNumber = batchNumber;
  }

  long getConfirmedBatchNumber() {
    return confirmedBatchNumber;
  }

  /** Returns the queue in which batches arrive. */
  RecordQueue getRecords() {
    return records;
  }

  Long2ObjectHashMap<RecordQueue> getHeldStreams() {
    return heldStreams;
  }

  ResultSender getResults() {
    return results;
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
}
