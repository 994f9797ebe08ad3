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
 *
 * @param intactNodes the nodes that had the original byte at the time of the flip
 */
record BitFlip(
    SimulatedNode node,
    long timeNs,
    String path,
    int position,
    byte originalValue,
    byte flippedValue,
    List<SimulatedNode> intactNodes) {
  /** Returns the byte of a retained file that has changed since {@code before}, if any. */
  static Optional<BitFlip> findChange(
      SimulatedNode node, MemoryDisk.Image before, long timeNs, List<SimulatedNode> nodes) {
    for (var file : node.getDisk().captureImage().contentsByPath().entrySet()) {
      byte[] flipped = file.getValue();
      byte[] original = before.contentsByPath().getOrDefault(file.getKey(), flipped);
      int position = Arrays.mismatch(original, flipped);
      if (position >= 0 && SimulatedNode.isRetainedFile(file.getKey())) {
        String path = file.getKey();
        List<SimulatedNode> intactNodes =
            nodes.stream()
                .filter(other -> hasValue(other, path, position, original[position]))
                .toList();
        return Optional.of(
            new BitFlip(
                node, timeNs, path, position, original[position], flipped[position], intactNodes));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether the bit is still flipped, no replica has the original byte, and injected faults
   * explain that, because they have damaged a majority of the group since the flip. A replica that
   * had the byte must have lost it to a fault, and not deleted it.
   */
  boolean hasDestroyedLastCopy(SimulatedCluster cluster) {
    List<SimulatedNode> members =
        cluster.getConfig().getReplicaNodeIds(parseGroupId()).stream()
            .map(cluster.getNodes()::get)
            .toList();
    long damagedCount = members.stream().filter(member -> member.wasDamagedSince(timeNs)).count();
    return hasValue(node, flippedValue)
        && members.stream().noneMatch(member -> hasValue(member, originalValue))
        && members.stream()
            .filter(intactNodes::contains)
            .allMatch(member -> member.wasDamagedSince(timeNs) || member.hasLostPowerSince(timeNs))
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
    return hasValue(member, path, position, value);
  }

  private static boolean hasValue(SimulatedNode member, String path, int position, byte value) {
    byte[] contents = member.getDisk().captureImage().contentsByPath().get(path);
    return contents != null && position < contents.length && contents[position] == value;
  }

  private int parseGroupId() {
    return path.startsWith("ledger/")
        ? ClusterConfig.LEDGER_GROUP_ID
        : Integer.parseInt(path.substring("shard-".length(), path.indexOf('/')));
  }
}
