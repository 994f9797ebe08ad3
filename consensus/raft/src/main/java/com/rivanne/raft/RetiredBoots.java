package com.rivanne.raft;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The boots that another boot of the same node has superseded. Replicas exchange and merge these
 * sets, so that a process which still runs cannot supersede its successor in turn. Immutable.
 *
 * @param boots ordered by node ID, and then from the latest to the earliest
 */
public record RetiredBoots(List<Boot> boots) {
  static final RetiredBoots NONE = new RetiredBoots(List.of());

  /** Bounds the size of handshakes and votes while a node restarts in a loop. */
  static final int MAX_BOOTS_PER_NODE = 64;

  private static final Comparator<Boot> ORDER =
      Comparator.comparingInt(Boot::nodeId)
          .thenComparingLong(boot -> -boot.sequence())
          .thenComparingLong(Boot::bootId);

  /** {@code sequence} exceeds those of the node's boots that were known to be retired before. */
  public record Boot(int nodeId, long sequence, long bootId) {}

  static RetiredBoots readFrom(ByteReader reader) {
    return new RetiredBoots(
        ListCodec.readList(
            reader, input -> new Boot(input.readVarInt(), input.readVarLong(), input.readLong())));
  }

  void writeTo(ByteWriter writer) {
    ListCodec.writeList(
        writer,
        boots,
        (boot, output) -> {
          output.writeVarInt(boot.nodeId());
          output.writeVarLong(boot.sequence());
          output.writeLong(boot.bootId());
        });
  }

  boolean contains(int nodeId, long bootId) {
    return boots.stream().anyMatch(boot -> boot.nodeId() == nodeId && boot.bootId() == bootId);
  }

  List<Boot> getBoots(int nodeId) {
    return boots.stream().filter(boot -> boot.nodeId() == nodeId).toList();
  }

  RetiredBoots withBoot(int nodeId, long bootId) {
    if (contains(nodeId, bootId)) {
      return this;
    }
    return merge(new RetiredBoots(List.of(new Boot(nodeId, getNextSequence(nodeId), bootId))));
  }

  /**
   * Returns whether this set may have evicted a boot that was retired after all of {@code earlier}.
   */
  boolean mayHaveEvictedSince(RetiredBoots earlier, int nodeId) {
    List<Boot> retained = getBoots(nodeId);
    return retained.size() == MAX_BOOTS_PER_NODE
        && retained.getLast().sequence() >= earlier.getNextSequence(nodeId);
  }

  private long getNextSequence(int nodeId) {
    List<Boot> retained = getBoots(nodeId);
    return retained.isEmpty() ? 0 : retained.getFirst().sequence() + 1;
  }

  /** Returns the latest {@link #MAX_BOOTS_PER_NODE} boots of each node in the union. */
  RetiredBoots merge(RetiredBoots other) {
    if (equals(other)) {
      return this;
    }
    List<Boot> merged = new ArrayList<>();
    for (Boot boot :
        Stream.concat(boots.stream(), other.boots.stream()).distinct().sorted(ORDER).toList()) {
      int index = merged.size() - MAX_BOOTS_PER_NODE;
      if (index < 0 || merged.get(index).nodeId() != boot.nodeId()) {
        merged.add(boot);
      }
    }
    return new RetiredBoots(List.copyOf(merged));
  }
}
