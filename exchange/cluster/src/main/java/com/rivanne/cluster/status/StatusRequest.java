package com.rivanne.cluster.status;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;

/** An operator's request to a node's status service, answered with one {@link NodeStatus}. */
public enum StatusRequest {
  GET_STATUS,
  /** First asserts that the node's disk holds everything that was ever synced to it. */
  TRUST_DISK;

  private static final int VERSION = 2;

  public static StatusRequest readFrom(ByteReader reader) {
    FormatVersions.checkVersion(reader, VERSION, "status protocol");
    return reader.readEnum(values());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte(VERSION);
    writer.writeByte(ordinal());
  }
}
