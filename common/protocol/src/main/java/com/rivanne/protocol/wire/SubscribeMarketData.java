package com.rivanne.protocol.wire;

import com.rivanne.protocol.sbe.MessageHeaderEncoder;
import java.util.BitSet;

/**
 * Replaces a connection's market data subscription on one shard.
 *
 * @param reportSequence the position after which trades start, or {@link Subscribe#FROM_NOW}
 * @param instrumentIds empty to end the subscription
 * @param omitsDepth whether the client gets no levels and no trades
 * @param schemaVersion that of the client, which limits the events that it knows
 */
public record SubscribeMarketData(
    int shard, long reportSequence, BitSet instrumentIds, boolean omitsDepth, int schemaVersion) {
  public SubscribeMarketData(int shard, long reportSequence, BitSet instrumentIds) {
    this(shard, reportSequence, instrumentIds, false);
  }

  public SubscribeMarketData(
      int shard, long reportSequence, BitSet instrumentIds, boolean omitsDepth) {
    this(shard, reportSequence, instrumentIds, omitsDepth, MessageHeaderEncoder.SCHEMA_VERSION);
  }
}
