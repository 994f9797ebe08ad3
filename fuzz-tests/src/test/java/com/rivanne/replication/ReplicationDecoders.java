package com.rivanne.replication;

import com.rivanne.codec.ByteReader;

/** Gives fuzz targets access to a package-private decoder. */
public final class ReplicationDecoders {
  private ReplicationDecoders() {}

  public static void readSnapshotMessage(ByteReader frame) {
    SnapshotMessage.readFrom(frame);
  }
}
