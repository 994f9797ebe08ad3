package com.rivanne.protocol.wire;

import java.util.BitSet;

/**
 * Replaces a connection's market data subscription on one shard.
 *
 * @param reportSequence the position after which trades start, or {@link Subscribe#FROM_NOW}
 * @param instrumentIds empty to end the subscription
 * @param acceptsStates false for schema version 0, whose clients know no state events
 */
public record SubscribeMarketData(
    int shard, long reportSequence, BitSet instrumentIds, boolean acceptsStates) {
  public SubscribeMarketData(int shard, long reportSequence, BitSet instrumentIds) {
    this(shard, reportSequence, instrumentIds, true);
  }
}
