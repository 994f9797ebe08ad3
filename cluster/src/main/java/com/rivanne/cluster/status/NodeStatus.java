package com.rivanne.cluster.status;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a node reports about itself.
 *
 * @param started false while the node is still reading its disk
 * @param unreachableShards on a gateway, the shards for which some event loop knows no leader
 */
public record NodeStatus(
    long processId, boolean started, List<GroupStatus> groups, List<Integer> unreachableShards) {

  public static NodeStatus readFrom(ByteReader reader) {
    return new NodeStatus(
        reader.readVarLong(),
        reader.readBoolean(),
        Stream.generate(() -> GroupStatus.readFrom(reader)).limit(reader.readCount()).toList(),
        Stream.generate(reader::readVarInt).limit(reader.readCount()).toList());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(processId);
    writer.writeBoolean(started);
    writer.writeVarInt(groups.size());
    groups.forEach(group -> group.writeTo(writer));
    writer.writeVarInt(unreachableShards.size());
    unreachableShards.forEach(writer::writeVarInt);
  }

  /** Returns whether every replica on the node has caught up and votes. */
  public boolean isUp() {
    return started && groups.stream().allMatch(GroupStatus::current);
  }
}
