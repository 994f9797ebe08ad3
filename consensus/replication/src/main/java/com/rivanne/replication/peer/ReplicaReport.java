package com.rivanne.replication.peer;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * What each replica periodically tells the others of its group, outside Raft.
 *
 * @param clusterVersion the highest version that the sender knows to have started in the group
 * @param maxClusterVersion the highest version that the sender's build can run
 * @param latest the sender's digest at its applied index
 * @param confirmed the latest digest that the sender knows a majority of the voters to share
 * @param needsLowSpaceVoters whether the sender leads, and cannot commit or deliver its output
 *     without voters that lack space
 * @param connectedToConsumer see {@code StateMachine.isConnectedToConsumer}
 * @param applySlow whether the sender would need seconds to apply its committed entries
 */
public record ReplicaReport(
    int clusterVersion,
    int maxClusterVersion,
    DigestSample latest,
    DigestSample confirmed,
    boolean needsLowSpaceVoters,
    boolean connectedToConsumer,
    boolean applySlow) {

  static ReplicaReport readFrom(ByteReader reader) {
    return new ReplicaReport(
        reader.readVarInt(),
        reader.readVarInt(),
        DigestSample.readFrom(reader),
        DigestSample.readFrom(reader),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(clusterVersion);
    writer.writeVarInt(maxClusterVersion);
    latest.writeTo(writer);
    confirmed.writeTo(writer);
    writer.writeBoolean(needsLowSpaceVoters);
    writer.writeBoolean(connectedToConsumer);
    writer.writeBoolean(applySlow);
  }
}
