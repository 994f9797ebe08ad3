package com.rivanne.raft;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The highest boot IDs that a replica knows for each node that has ever had a replica of its group.
 * Vectors are merged by maximum. Immutable.
 *
 * @param nodes ordered by node ID
 */
public record BootVector(List<NodeBoots> nodes) {
  public static final BootVector EMPTY = new BootVector(List.of());

  /**
   * The highest boot IDs of one node, or 0 where none is known.
   *
   * @param reservedId at least {@code announcedId}; the node's next boot takes a higher ID
   * @param announcedId the node's current boot, which supersedes all lower ones
   */
  public record NodeBoots(int nodeId, long reservedId, long announcedId) {
    private NodeBoots merge(NodeBoots other) {
      return new NodeBoots(
          nodeId, Math.max(reservedId, other.reservedId), Math.max(announcedId, other.announcedId));
    }
  }

  static BootVector readFrom(ByteReader reader) {
    return new BootVector(
        ListCodec.readList(
            reader,
            input -> new NodeBoots(input.readVarInt(), input.readLong(), input.readLong())));
  }

  void writeTo(ByteWriter writer) {
    ListCodec.writeList(
        writer,
        nodes,
        (boots, output) -> {
          output.writeVarInt(boots.nodeId);
          output.writeLong(boots.reservedId);
          output.writeLong(boots.announcedId);
        });
  }

  boolean isEmpty() {
    return nodes.isEmpty();
  }

  long getReservedId(int nodeId) {
    int index = findNodeIndex(nodeId);
    return index < 0 ? 0 : nodes.get(index).reservedId;
  }

  long getAnnouncedId(int nodeId) {
    int index = findNodeIndex(nodeId);
    return index < 0 ? 0 : nodes.get(index).announcedId;
  }

  /** Returns the highest IDs of both vectors. */
  public BootVector merge(BootVector other) {
    if (other.isEmpty() || equals(other)) {
      return this;
    }
    Map<Integer, NodeBoots> merged = new TreeMap<>();
    nodes.forEach(boots -> merged.put(boots.nodeId, boots));
    other.nodes.forEach(boots -> merged.merge(boots.nodeId, boots, NodeBoots::merge));
    return new BootVector(List.copyOf(merged.values()));
  }

  /** Returns -1 for an unknown node. Allocates nothing, because every message needs it. */
  private int findNodeIndex(int nodeId) {
    int index = nodes.size() - 1;
    while (index >= 0 && nodes.get(index).nodeId != nodeId) {
      index--;
    }
    return index;
  }
}
