package com.rivanne.protocol.wire;

import com.rivanne.protocol.sbe.CheckpointDecoder;
import com.rivanne.protocol.sbe.ClusterIdentityDecoder;
import com.rivanne.protocol.sbe.CreditQueryDecoder;
import com.rivanne.protocol.sbe.CreditUsageDecoder;
import com.rivanne.protocol.sbe.EpochSettledDecoder;
import com.rivanne.protocol.sbe.GatewayListDecoder;
import com.rivanne.protocol.sbe.LogonAcceptedDecoder;
import com.rivanne.protocol.sbe.MarketDataDecoder;
import com.rivanne.protocol.sbe.NetDecoder;
import com.rivanne.protocol.sbe.PresenceDecoder;
import com.rivanne.protocol.sbe.ProgressDecoder;
import com.rivanne.protocol.sbe.QueryDecoder;
import com.rivanne.protocol.sbe.QueryResultDecoder;
import com.rivanne.protocol.sbe.ReportDecoder;
import com.rivanne.protocol.sbe.RequestDecoder;
import com.rivanne.protocol.sbe.ResultDecoder;
import com.rivanne.protocol.sbe.SessionErrorDecoder;
import com.rivanne.protocol.sbe.SubscribeDecoder;
import com.rivanne.protocol.sbe.SubscribeMarketDataDecoder;
import com.rivanne.protocol.sbe.SwapCheckpointDecoder;
import com.rivanne.protocol.sbe.UnlistedRequestDecoder;

/**
 * The shortest blocks that a peer may send. The literals are the lengths in schema version 0 and
 * never change: the generated constants grow with each appended field, so they would refuse a peer
 * that was built before it.
 */
final class MinimumLengths {
  static final int FIRM_RANGE_BYTES = 8;
  static final int INSTRUMENT_BYTES = 10;
  static final int INSTRUMENT_ID_BYTES = 2;
  static final int GATEWAY_BYTES = 2;
  static final int SHARD_CURSOR_BYTES = 8;
  static final int MATCH_BYTES = 22;
  static final int ORDER_DETAILS_BYTES = 41;
  static final int MARKET_EVENT_BYTES = 27;

  private MinimumLengths() {}

  /** Returns the length that holds every field of {@code type} in the peer's schema version. */
  static int getBlockBytes(MessageType type, int schemaVersion) {
    boolean original = schemaVersion == 0;
    return switch (type) {
      case LOGON -> original ? 34 : 42;
      case LOGON_ACCEPTED -> original ? 12 : LogonAcceptedDecoder.BLOCK_LENGTH;
      case SESSION_ERROR -> original ? 1 : SessionErrorDecoder.BLOCK_LENGTH;
      case REQUEST -> original ? 51 : RequestDecoder.BLOCK_LENGTH;
      case RESULT -> original ? 19 : ResultDecoder.BLOCK_LENGTH;
      case SUBSCRIBE -> original ? 9 : SubscribeDecoder.BLOCK_LENGTH;
      case REPORT -> original ? 73 : ReportDecoder.BLOCK_LENGTH;
      case PROGRESS -> original ? 18 : ProgressDecoder.BLOCK_LENGTH;
      case NET -> original ? 32 : NetDecoder.BLOCK_LENGTH;
      case EPOCH_SETTLED -> original ? 8 : EpochSettledDecoder.BLOCK_LENGTH;
      case QUERY -> original ? 40 : QueryDecoder.BLOCK_LENGTH;
      case QUERY_RESULT -> original ? 9 : QueryResultDecoder.BLOCK_LENGTH;
      case SUBSCRIBE_MARKET_DATA ->
          schemaVersion < 2 ? 10 : SubscribeMarketDataDecoder.BLOCK_LENGTH;
      case MARKET_DATA -> original ? 10 : MarketDataDecoder.BLOCK_LENGTH;
      case SWAP_CHECKPOINT -> original ? 8 : SwapCheckpointDecoder.BLOCK_LENGTH;
      case CHECKPOINT -> original ? 9 : CheckpointDecoder.BLOCK_LENGTH;
      case CLUSTER_IDENTITY -> ClusterIdentityDecoder.BLOCK_LENGTH;
      case UNLISTED_REQUEST -> UnlistedRequestDecoder.BLOCK_LENGTH;
      case PRESENCE -> PresenceDecoder.BLOCK_LENGTH;
      case GATEWAY_LIST -> GatewayListDecoder.BLOCK_LENGTH;
      case CREDIT_QUERY -> CreditQueryDecoder.BLOCK_LENGTH;
      case CREDIT_USAGE -> CreditUsageDecoder.BLOCK_LENGTH;
      case HEARTBEAT, STANDBY, PACKED_REPORTS, PACKED_NETS, PACKED_REQUESTS -> 0;
    };
  }
}
