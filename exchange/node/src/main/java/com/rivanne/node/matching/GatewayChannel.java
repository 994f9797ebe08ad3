package com.rivanne.node.matching;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state of one link for one shard and tenure. Owned by the shard's event loop. */
final class GatewayChannel {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayChannel.class);

  private final ShardLeader leader;
  private final Connection connection;
  private final ReportFeeds.Feed feed;
  private final HeldBatches heldBatches = new HeldBatches();
  // The results of the earlier parts of a batch that entered the log in several.
  private final ByteWriter earlierResults = new ByteWriter(0);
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
  boolean acceptBatch(RequestBatch batch, ByteReader records) {
    if (batch.getTenure() != leader.getTenure() || batch.getBatchNumber() != nextBatchNumber) {
      return false;
    }
    if (leader.getPipeline().isFull()) {
      // "Busy" would be wrong for a resent batch that an earlier leader applied. After it
      // reconnects, the gateway sends the batch again.
      connection.close();
      return false;
    }
    leader.getPipeline().getAdmission().addBatch(this, batch, records);
    nextBatchNumber++;
    return true;
  }

  HeldBatches getHeldBatches() {
    return heldBatches;
  }

  /** Closes the link, whose gateway has sent a batch that could not be decoded later. */
  void closeMalformed(MalformedDataException cause) {
    LOGGER.warn("closing the link of node {}: {}", connection.getPeerNodeId(), cause.getMessage());
    connection.close();
  }

  /** Keeps the results of a part of a batch until {@link #sendResults} gets those of its last. */
  void addEarlierResults(ByteWriter results) {
    earlierResults.writeBytes(results);
  }

  void sendResults(long batchNumber, ByteWriter results) {
    ByteWriter frame =
        BatchReply.beginResults(connection, leader.getShard(), leader.getTenure(), batchNumber);
    frame.writeBytes(earlierResults);
    frame.writeBytes(results);
    earlierResults.clear();
    connection.endFrame();
  }
}
