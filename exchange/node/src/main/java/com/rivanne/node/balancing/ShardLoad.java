package com.rivanne.node.balancing;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The load of one shard replica.
 *
 * @param weight an estimate of a follower's CPU cost, relative to the other shards of its node
 */
record ShardLoad(int shard, int loopIndex, boolean leading, long weight) {
  static ShardLoad readFrom(ByteReader reader) {
    return new ShardLoad(
        reader.readVarInt(), reader.readVarInt(), reader.readBoolean(), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(shard);
    writer.writeVarInt(loopIndex);
    writer.writeBoolean(leading);
    writer.writeVarLong(weight);
  }

  ShardLoad withLoopIndex(int newLoopIndex) {
    return new ShardLoad(shard, newLoopIndex, leading, weight);
  }

  ShardLoad withWeight(long newWeight) {
    return new ShardLoad(shard, loopIndex, leading, newWeight);
  }

  /** Returns what leading adds to {@link #weight}: requests, results and reports. */
  long getLeaderWeight() {
    return weight;
  }
}
