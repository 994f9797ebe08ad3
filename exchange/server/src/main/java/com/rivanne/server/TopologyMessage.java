package com.rivanne.server;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;

/**
 * A request or response of {@link ServiceId#TOPOLOGY}.
 *
 * @param revision the revision that the sender has
 * @param text the sender's {@code cluster.toml}, or empty if the receiver does not need it
 * @param error why the text of a request was not stored, or empty
 */
record TopologyMessage(int revision, String text, String error) {
  private static final int VERSION = 1;

  static TopologyMessage readFrom(ByteReader reader) {
    FormatVersions.checkVersion(reader, VERSION, "topology protocol");
    return new TopologyMessage(reader.readVarInt(), reader.readString(), reader.readString());
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte(VERSION);
    writer.writeVarInt(revision);
    writer.writeString(text);
    writer.writeString(error);
  }
}
