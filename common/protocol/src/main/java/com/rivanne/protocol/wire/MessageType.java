package com.rivanne.protocol.wire;

/** The messages of the client protocol, in order of their template IDs, which start at 1. */
public enum MessageType {
  LOGON,
  LOGON_ACCEPTED,
  HEARTBEAT,
  SESSION_ERROR,
  REQUEST,
  RESULT,
  SUBSCRIBE,
  REPORT,
  PROGRESS,
  NET,
  EPOCH_SETTLED,
  QUERY,
  QUERY_RESULT,
  SUBSCRIBE_MARKET_DATA,
  MARKET_DATA,
  SWAP_CHECKPOINT,
  CHECKPOINT,
  PACKED_REPORTS,
  PACKED_NETS,
  PACKED_REQUESTS,
  CLUSTER_IDENTITY,
  UNLISTED_REQUEST,
  PRESENCE,
  GATEWAY_LIST
}
