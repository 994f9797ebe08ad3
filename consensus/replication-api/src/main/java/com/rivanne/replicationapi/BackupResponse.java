package com.rivanne.replicationapi;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** The answer to a {@link BackupRequest}, in the version of that request. */
public record BackupResponse(Status status, byte[] result) {
  public static final BackupResponse DONE = new BackupResponse(Status.DONE, new byte[0]);
  public static final BackupResponse PENDING = new BackupResponse(Status.PENDING, new byte[0]);
  public static final BackupResponse FAILED = new BackupResponse(Status.FAILED, new byte[0]);

  /** The ordinal is the code on the wire. */
  public enum Status {
    DONE,
    PENDING,
    FAILED
  }

  public void writeTo(ByteWriter frame) {
    frame.writeByte(status.ordinal());
    frame.writeByteArray(result);
  }

  public static BackupResponse readFrom(ByteReader frame) {
    return new BackupResponse(frame.readEnum(Status.values()), frame.readByteArray());
  }
}
