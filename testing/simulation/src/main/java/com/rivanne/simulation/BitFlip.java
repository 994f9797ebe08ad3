package com.rivanne.simulation;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A flipped bit in a retained file. No replica notices one until it reads it, so the group may lose
 * further disks meanwhile, and with them the last intact copy of the byte.
 */
record BitFlip(
    SimulatedNode node,
    long timeNs,
    String path,
    int position,
    byte originalValue,
    byte flippedValue) {
  /** Returns the byte of a retained file that has changed since {@code before}, if any. */
  static Optional<BitFlip> findChange(SimulatedNode node, MemoryDisk.Image before, long timeNs) {
    for (var file : node.getDisk().captureImage().contentsByPath().entrySet()) {
      byte[] flipped = file.getValue();
      byte[] original = before.contentsByPath().getOrDefault(file.getKey(), flipped);
      int position = Arrays.mismatch(original, flipped);
      if (position >= 0 && SimulatedNode.isRetainedFile(file.getKey())) {
        return Optional.of(
            new BitFlip(
                node, timeNs, file.getKey(), position, original[position], flipped[position]));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether the bit is still flipped, no replica has the original byte, and injected faults
   * explain that, because they have damaged a majority of the group since the flip.
   */
  boolean hasDestroyedLastCopy(SimulatedCluster cluster) {
    List<SimulatedNode> members =
        cluster.getConfig().getReplicaNodeIds(parseGroupId()).stream()
            .map(cluster.getNodes()::get)
            .toList();
    long damagedCount = members.stream().filter(member -> member.wasDamagedSince(timeNs)).count();
    return hasValue(node, flippedValue)
        && members.stream().noneMatch(member -> hasValue(member, originalValue))
        && damagedCount > members.size() / 2;
  }

  /** Puts the byte back, as an operator would from a backup, and restarts the node. */
  void restoreByte() {
    node.killProcess();
    MemoryDisk.Image image = node.getDisk().captureImage();
    Objects.requireNonNull(image.contentsByPath().get(path))[position] = originalValue;
    node.getDisk().restoreImage(image);
    node.restartProcess();
  }

  private boolean hasValue(SimulatedNode member, byte value) {
    byte[] contents = member.getDisk().captureImage().contentsByPath().get(path);
    return contents != null && position < contents.length && contents[position] == value;
  }

  private int parseGroupId() {
    return path.startsWith("ledger/")
        ? ClusterConfig.LEDGER_GROUP_ID
        : Integer.parseInt(path.substring("shard-".length(), path.indexOf('/')));
  }
}
