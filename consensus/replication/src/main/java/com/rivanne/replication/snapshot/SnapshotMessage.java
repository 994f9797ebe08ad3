package com.rivanne.replication.snapshot;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.storage.ManifestEntry;
import com.rivanne.transport.Connection;

/**
 * The protocol for downloads of snapshots and retained files. {@link Open} is answered by {@link
 * Opened}, and each read by a {@link Chunk}, in order. The server closes the connection if it
 * cannot answer.
 */
public sealed interface SnapshotMessage {
  int VERSION = 3;
  int MAX_UNANSWERED_REQUESTS = 32;

  /** Asks for a snapshot at {@code minIndex} or later. */
  record Open(int groupId, long minIndex) implements SnapshotMessage {}

  /** Describes the encoded snapshot: its state, followed by its metadata. */
  record Opened(int stateBytes, int totalBytes) implements SnapshotMessage {}

  /** Asks for a range of the encoded snapshot that this connection has opened. */
  record ReadSnapshot(int position, int length) implements SnapshotMessage {}

  /** Asks for as much of a range of a retained file as exists. Needs no open snapshot. */
  record ReadFile(int groupId, String name, long position, int length) implements SnapshotMessage {}

  record Chunk(byte[] bytes) implements SnapshotMessage {}

  /** Tells the server that the extent at {@code position} failed its checksum as it was sent. */
  record Mismatch(int groupId, String name, long position) implements SnapshotMessage {}

  /** The wire code of a message is its ordinal. */
  enum Type {
    OPEN,
    OPENED,
    READ_SNAPSHOT,
    READ_FILE,
    CHUNK,
    MISMATCH
  }

  default void sendTo(Connection connection) {
    ByteWriter frame = connection.beginFrame();
    frame.writeByte(VERSION);
    switch (this) {
      case Open open -> {
        frame.writeByte(Type.OPEN.ordinal());
        frame.writeVarInt(open.groupId());
        frame.writeVarLong(open.minIndex());
      }
      case Opened opened -> {
        frame.writeByte(Type.OPENED.ordinal());
        frame.writeVarInt(opened.stateBytes());
        frame.writeVarInt(opened.totalBytes());
      }
      case ReadSnapshot read -> {
        frame.writeByte(Type.READ_SNAPSHOT.ordinal());
        frame.writeVarInt(read.position());
        frame.writeVarInt(read.length());
      }
      case ReadFile read -> {
        frame.writeByte(Type.READ_FILE.ordinal());
        frame.writeVarInt(read.groupId());
        frame.writeString(read.name());
        frame.writeVarLong(read.position());
        frame.writeVarInt(read.length());
      }
      case Chunk chunk -> {
        frame.writeByte(Type.CHUNK.ordinal());
        frame.writeByteArray(chunk.bytes());
      }
      case Mismatch mismatch -> {
        frame.writeByte(Type.MISMATCH.ordinal());
        frame.writeVarInt(mismatch.groupId());
        frame.writeString(mismatch.name());
        frame.writeVarLong(mismatch.position());
      }
    }
    connection.endFrame();
  }

  static SnapshotMessage readFrom(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "snapshot protocol");
    return switch (frame.readEnum(Type.values())) {
      case OPEN -> new Open(frame.readVarInt(), frame.readVarLong());
      case OPENED -> new Opened(frame.readVarInt(), frame.readVarInt());
      case READ_SNAPSHOT -> new ReadSnapshot(frame.readVarInt(), frame.readVarInt());
      case READ_FILE ->
          new ReadFile(
              frame.readVarInt(),
              ManifestEntry.readFileName(frame),
              frame.readVarLong(),
              frame.readVarInt());
      case CHUNK -> new Chunk(frame.readByteArray());
      case MISMATCH ->
          new Mismatch(frame.readVarInt(), ManifestEntry.readFileName(frame), frame.readVarLong());
    };
  }
}
