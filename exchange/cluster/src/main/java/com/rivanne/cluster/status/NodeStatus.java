package com.rivanne.cluster.status;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * What a node reports about itself.
 *
 * @param maxClusterVersion the highest cluster version that its release can run
 * @param started false while the node is still reading its disk or, on a gateway, the credentials
 * @param closedToClients whether a gateway waits for {@code rivanne reopen}
 * @param tradingDay the earliest day that a gateway's event loops announce; 0 on other nodes
 * @param storedGroupIds also has the groups whose stopped replicas have not been deleted yet
 * @param unreachableShards on a gateway, the shards for which some event loop knows no leader
 * @param ledgerUnreachable whether a gateway's polls of the ledger's leader go unanswered, or a
 *     matching node receives no cuts from it
 * @param frozenShards the shards whose time is far ahead of the clocks
 * @param spaceLow whether its disk is below the reserve, also if it has no replica
 * @param nearHeapLimit whether its shards refuse dominant firms
 * @param estimatedHeapBytes a matching node's estimate of its live heap
 * @param downloadExceedsSpace whether a snapshot download waits for free disk space
 * @param slow whether its delay is far above its peers', so that it leads only if no other can
 * @param lateStep which step of the schedule is late and why, if the node leads the ledger, or
 *     empty
 * @param zoneRulesVersion on a ledger node whose schedule names a region, the version of its time
 *     zone rules, or empty
 */
public record NodeStatus(
    long processId,
    int maxClusterVersion,
    boolean started,
    boolean closedToClients,
    int tradingDay,
    List<GroupStatus> groups,
    List<Integer> storedGroupIds,
    List<Integer> unreachableShards,
    boolean ledgerUnreachable,
    long uptimeMs,
    Activity activity,
    List<Integer> frozenShards,
    boolean spaceLow,
    boolean nearHeapLimit,
    long estimatedHeapBytes,
    boolean downloadExceedsSpace,
    boolean slow,
    String lateStep,
    String zoneRulesVersion) {

  public static NodeStatus readFrom(ByteReader reader) {
    return new NodeStatus(
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarInt(),
        ListCodec.readList(reader, GroupStatus::readFrom),
        ListCodec.readList(reader, ByteReader::readVarInt),
        ListCodec.readList(reader, ByteReader::readVarInt),
        reader.readBoolean(),
        reader.readVarLong(),
        Activity.readFrom(reader),
        ListCodec.readList(reader, ByteReader::readVarInt),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readString(),
        reader.readString());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(processId);
    writer.writeVarInt(maxClusterVersion);
    writer.writeBoolean(started);
    writer.writeBoolean(closedToClients);
    writer.writeVarInt(tradingDay);
    ListCodec.writeList(writer, groups, GroupStatus::writeTo);
    ListCodec.writeList(writer, storedGroupIds, (groupId, target) -> target.writeVarInt(groupId));
    ListCodec.writeList(writer, unreachableShards, (shard, target) -> target.writeVarInt(shard));
    writer.writeBoolean(ledgerUnreachable);
    writer.writeVarLong(uptimeMs);
    activity.writeTo(writer);
    ListCodec.writeList(writer, frozenShards, (shard, target) -> target.writeVarInt(shard));
    writer.writeBoolean(spaceLow);
    writer.writeBoolean(nearHeapLimit);
    writer.writeVarLong(estimatedHeapBytes);
    writer.writeBoolean(downloadExceedsSpace);
    writer.writeBoolean(slow);
    writer.writeString(lateStep);
    writer.writeString(zoneRulesVersion);
  }

  /** Returns whether every replica on the node has caught up and votes. */
  public boolean isUp() {
    return started && groups.stream().allMatch(GroupStatus::current);
  }
}
