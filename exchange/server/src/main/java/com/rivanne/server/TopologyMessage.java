package com.rivanne.server;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.NodeAddresses;

/**
 * A request or response of {@link ServiceId#TOPOLOGY}.
 *
 * @param revision the revision that the sender has
 * @param incarnationHash a hash of the incarnations that the sender has
 * @param text the sender's {@code cluster.toml}, or empty if the receiver does not need it
 * @param error why the text of a request was not stored, or empty
 */
record TopologyMessage(int revision, int incarnationHash, String text, String error) {
  private static final int VERSION = 2;
  private static final int STORAGE_FAILURE_HASH = -2;

  /**
   * A request that every node answers with its text, because no {@code incarnationHash} is
   * negative.
   */
  static final TopologyMessage TEXT_REQUEST = new TopologyMessage(0, -1, "", "");

  static TopologyMessage fromDeployment(Deployment deployment, String text) {
    int hash = deployment.addresses().stream().map(NodeAddresses::incarnation).toList().hashCode();
    return new TopologyMessage(deployment.config().revision(), hash & Integer.MAX_VALUE, text, "");
  }

  /** Returns the response of a node whose disk failed, which is no objection to the request. */
  static TopologyMessage fromStorageFailure(Exception failure) {
    return new TopologyMessage(0, STORAGE_FAILURE_HASH, "", String.valueOf(failure.getMessage()));
  }

  boolean isStorageFailure() {
    return incarnationHash == STORAGE_FAILURE_HASH;
  }

  static TopologyMessage readFrom(ByteReader reader) {
    FormatVersions.checkVersion(reader, VERSION, "topology protocol");
    return new TopologyMessage(
        reader.readVarInt(), reader.readInt(), reader.readString(), reader.readString());
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte(VERSION);
    writer.writeVarInt(revision);
    writer.writeInt(incarnationHash);
    writer.writeString(text);
    writer.writeString(error);
  }
}
