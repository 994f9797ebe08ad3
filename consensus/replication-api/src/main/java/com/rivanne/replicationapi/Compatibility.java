package com.rivanne.replicationapi;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * Whether one replica runs the same rules as the rest of its group.
 *
 * @param clusterVersion the highest version that it knows to have started in the group, or 0
 * @param maxClusterVersion the highest version that its build can run
 * @param divergedIndex a log index at which its state differs from the majority's, or 0
 * @param differingNodeIds the running peers whose state digests differ from its own
 */
public record Compatibility(
    int clusterVersion, int maxClusterVersion, long divergedIndex, List<Integer> differingNodeIds) {

  public boolean isVersionUnsupported() {
    return clusterVersion > maxClusterVersion;
  }

  public boolean hasDiverged() {
    return divergedIndex != 0;
  }

  /** Returns whether the replica has stopped applying its log until the process restarts. */
  public boolean isHalted() {
    return isVersionUnsupported() || hasDiverged();
  }

  /** Returns the cause of {@link #isHalted}. */
  public String describeHalt() {
    return hasDiverged()
        ? "its state at log index %d differs from the majority's".formatted(divergedIndex)
        : "cluster version %d has started, but this node's release runs at most version %d"
            .formatted(clusterVersion, maxClusterVersion);
  }

  public static Compatibility readFrom(ByteReader reader) {
    return new Compatibility(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarLong(),
        ListCodec.readList(reader, ByteReader::readVarInt));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(clusterVersion);
    writer.writeVarInt(maxClusterVersion);
    writer.writeVarLong(divergedIndex);
    ListCodec.writeList(writer, differingNodeIds, (nodeId, target) -> target.writeVarInt(nodeId));
  }
}
