package com.rivanne.node.balancing;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.ListCodec;
import com.rivanne.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The event loops of one matching node, and its replicas in order of shard. It is also the frame of
 * a load report.
 */
record NodeLoad(List<LoopLoad> loops, List<ShardLoad> shards) {
  private static final int VERSION = 2;

  static NodeLoad readFrom(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "load report");
    return new NodeLoad(
        ListCodec.readList(frame, LoopLoad::readFrom),
        ListCodec.readList(frame, ShardLoad::readFrom));
  }

  void send(Connection connection) {
    ByteWriter frame = connection.beginFrame();
    frame.writeByte(VERSION);
    ListCodec.writeList(frame, loops, LoopLoad::writeTo);
    ListCodec.writeList(frame, shards, ShardLoad::writeTo);
    connection.endFrame();
  }

  int loopCount() {
    return loops.size();
  }

  NodeLoad withShards(List<ShardLoad> newShards) {
    return new NodeLoad(loops, newShards);
  }

  /** Returns whether both nodes can use one assignment of shards to loops. */
  boolean hasSameShardsAndLoops(NodeLoad other) {
    return loopCount() == other.loopCount() && listShardNumbers().equals(other.listShardNumbers());
  }

  /**
   * Returns this load in the units of {@code reference}. Shared shards take the reference's
   * weights, so that two measurements of one shard cannot look like an imbalance.
   */
  NodeLoad convertWeights(NodeLoad reference) {
    double scale =
        (double) reference.sumSharedWeight(this) / (double) Math.max(1, sumSharedWeight(reference));
    List<ShardLoad> converted = new ArrayList<>();
    for (ShardLoad load : shards) {
      Optional<Long> weight = reference.findShard(load.shard()).map(ShardLoad::weight);
      converted.add(load.withWeight(weight.orElse(Math.round(scale * (double) load.weight()))));
    }
    return new NodeLoad(
        loops.stream()
            .map(loop -> new LoopLoad(loop.busyShare(), scale * loop.meanWeight()))
            .toList(),
        converted);
  }

  /** Returns the weight of the loop that owns {@code shard}, with the cost of leading. */
  Optional<Long> findLoopWeight(int shard, LoopCalibration calibration) {
    return findShard(shard).map(load -> calibration.computeLoopWeight(this, load.loopIndex()));
  }

  /** Returns the fraction of the node's weight that the {@code selected} shards have. */
  double computeShare(Predicate<ShardLoad> selected) {
    return (double) shards.stream().filter(selected).mapToLong(ShardLoad::weight).sum()
        / (double) Math.max(1, shards.stream().mapToLong(ShardLoad::weight).sum());
  }

  private Optional<ShardLoad> findShard(int shard) {
    for (ShardLoad load : shards) {
      if (load.shard() == shard) {
        return Optional.of(load);
      }
    }
    return Optional.empty();
  }

  private long sumSharedWeight(NodeLoad other) {
    return shards.stream()
        .filter(load -> other.findShard(load.shard()).isPresent())
        .mapToLong(ShardLoad::weight)
        .sum();
  }

  /** Returns the weight of a loop's shards, with the cost of leading. */
  long sumShardWeights(int loopIndex) {
    return shards.stream()
        .filter(load -> load.loopIndex() == loopIndex)
        .mapToLong(load -> load.weight() + (load.leading() ? load.getLeaderWeight() : 0))
        .sum();
  }

  private List<Integer> listShardNumbers() {
    return shards.stream().map(ShardLoad::shard).toList();
  }
}
