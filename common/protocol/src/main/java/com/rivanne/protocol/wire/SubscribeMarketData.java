package com.rivanne.protocol.wire;

import com.rivanne.protocol.sbe.MessageHeaderEncoder;
import java.util.BitSet;

/**
 * Replaces a connection's market data subscription on one shard.
 *
 * @param reportSequence the position after which trades start, or {@link Subscribe#FROM_NOW}
 * @param instrumentIds empty to end the subscription
 * @param schemaVersion that of the client, which limits the events that it knows
 */
public record SubscribeMarketData(
    int shard, long reportSequence, BitSet instrumentIds, int schemaVersion) {
  public SubscribeMarketData(int shard, long reportSequence, BitSet instrumentIds) {
    this(shard, reportSequence, instrumentIds, MessageHeaderEncoder.SCHEMA_VERSION);
  }
}
