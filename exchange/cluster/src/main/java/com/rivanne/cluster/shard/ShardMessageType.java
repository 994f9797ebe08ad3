package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;

/** The first byte of a frame. The ordinal is the code on the wire, so only append constants. */
public enum ShardMessageType {
  /** Either direction: {@link Ping}. */
  PING,
  /** To the gateway: {@link LeadershipNotice}. */
  LEADERSHIP,
  /** To the leader: {@link RequestBatch}. */
  BATCH,
  /** To the gateway: {@link BatchReply} with results. */
  RESULTS,
  /** To the gateway: {@link BatchReply} for a batch that did nothing. */
  REFUSAL,
  /** To every matching loop: {@link FeedUpdate}. */
  FEED_UPDATE,
  /** To the gateway: {@link ReportWriter#sendFeed}. */
  FEED,
  /** To the leader: {@link PageRequest}. */
  PAGE_REQUEST,
  /** To the gateway: {@link ReportWriter#sendPage}. */
  PAGE,
  /** To the leader: {@link QueryRequest}. */
  QUERY_REQUEST,
  /** To the gateway: {@link QueryResponse}. */
  QUERY_RESPONSE,
  /** To the leader: {@link CheckpointRequest}. */
  CHECKPOINT_REQUEST,
  /** To the gateway: {@link CheckpointResponse}. */
  CHECKPOINT_RESPONSE,
  /** Either direction: {@link MarketMessage}. */
  MARKET,

  /** To the gateway: {@link ControlsNotice}. */
  CONTROLS,
  /** To the gateway: {@link DayNotice}. */
  DAY,
  /** To every matching loop: {@link PresenceUpdate}. */
  PRESENCE,
  /** Either direction: {@link FenceMessage}. */
  FENCE,
  /** Either direction: {@link PresenceBarrier}. */
  PRESENCE_BARRIER;

  private static final ShardMessageType[] BY_CODE = values();

  public static ShardMessageType readFrom(ByteReader frame) {
    return frame.readEnum(BY_CODE);
  }

  ByteWriter beginFrame(Connection connection) {
    ByteWriter frame = connection.beginFrame();
    frame.writeByte(ordinal());
    return frame;
  }
}
