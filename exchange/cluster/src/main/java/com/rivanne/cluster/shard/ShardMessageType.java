package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;

/**
 * The first byte of a frame. The ordinal is the code on the wire, so only append constants.
 *
 * <table>
 *   <caption>The meaning of each message</caption>
 *   <tr><th>Message<th>To<th>Meaning
 *   <tr><td>{@code PING}<td>both<td>Liveness in both directions, and the protocol version. A
 *       gateway adds its monotonic time, by which the matching loop dates logons. A matching
 *       loop adds the shard that saturates it.
 *   <tr><td>{@code LEADERSHIP}<td>gateway<td>The sender starts or stops leading a shard in a term
 *   <tr><td>{@code CONTROLS}<td>gateway<td>Added firms and instruments and the firms' order rates
 *   <tr><td>{@code FENCE}<td>both<td>Revoked tokens. The echo acknowledges them and all earlier
 *       notices; without it for 2 s, the leader closes the link.
 *   <tr><td>{@code PRESENCE}<td>matching loop<td>Cancel-on-disconnect sessions have connected to
 *       this gateway loop, or left it. The first on a link lists all of them, and replaces the
 *       loop's earlier links.
 *   <tr><td>{@code PRESENCE_BARRIER}<td>both<td>Sent when a grace period has ended. The echo
 *       follows every earlier logon, so the leader cancels only after it, or after 100 ms without
 *       a frame.
 *   <tr><td>{@code FORWARDED_PRESENCE}<td>matching loop<td>The sessions of another gateway's loop,
 *       which has no link to the receiver
 *   <tr><td>{@code CLOSURES}<td>both<td>Closed streams, which the receiver forwards if they are new
 *   <tr><td>{@code BATCH}<td>leader<td>Request records, which the leader packs into log entries;
 *       numbered for each link, shard and term
 *   <tr><td>{@code RESULTS}<td>gateway<td>The results of consecutive requests of one batch. A
 *       request that waits for a search is answered later, with the rest of its stream.
 *   <tr><td>{@code REFUSAL}<td>gateway<td>This batch and all later ones of its term did nothing
 *   <tr><td>{@code FEED_UPDATE}<td>matching loop<td>Adds firms to the link's filter or removes
 *       them, and sets its version
 *   <tr><td>{@code FEED}<td>gateway<td>All selected reports in a range of sequences, the filter
 *       version and the open epoch
 *   <tr><td>{@code PAGE_REQUEST}, {@code PAGE}<td>leader, gateway<td>Each selected firm's
 *       reports after its own sequence, in one or more frames
 *   <tr><td>{@code QUERY_REQUEST}, {@code QUERY_RESPONSE}<td>leader, gateway<td>A linearizable
 *       order query
 *   <tr><td>{@code MARKET}<td>both<td>The filter, feed and pages of market data
 *   <tr><td>{@code CHECKPOINT_REQUEST}, {@code CHECKPOINT_RESPONSE}<td>leader, gateway<td>A swap
 *       of a checkpoint, on the shard that the credential's name hashes to
 * </table>
 */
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
  /** To the gateway: {@link ReportWriter#sendPageFrame}. */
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
  PRESENCE_BARRIER,
  /** Either direction: {@link ClosureNotice}. */
  CLOSURES,
  /** To a matching loop: {@link ForwardedPresence}. */
  FORWARDED_PRESENCE;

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
