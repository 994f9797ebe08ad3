package com.rivanne.replication;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.storage.RetainedFile;
import com.rivanne.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The snapshot download protocol. {@link Open} is answered by {@link Manifest}, and each {@link
 * Read} by a {@link Chunk}. The server closes the connection if it cannot answer.
 */
sealed interface SnapshotMessage {
  int VERSION = 1;
  Pattern FILE_NAME_PATTERN = Pattern.compile("\\w[\\w.-]*");

  /** Asks for a snapshot at {@code minIndex} or later. */
  record Open(int groupId, long minIndex) implements SnapshotMessage {}

  record Manifest(long index, long term, int stateBytes, List<RetainedFile> files)
      implements SnapshotMessage {}

  /** Asks for a range of a file of the manifest, or of the state. */
  record Read(int fileIndex, long position, int length) implements SnapshotMessage {
    static final int STATE = -1;
  }

  record Chunk(byte[] bytes) implements SnapshotMessage {}

  /** The wire code of a message is its ordinal. */
  enum Type {
    OPEN,
    MANIFEST,
    READ,
    CHUNK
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
      case Manifest manifest -> {
        frame.writeByte(Type.MANIFEST.ordinal());
        frame.writeVarLong(manifest.index());
        frame.writeVarLong(manifest.term());
        frame.writeVarInt(manifest.stateBytes());
        frame.writeVarInt(manifest.files().size());
        for (RetainedFile file : manifest.files()) {
          frame.writeString(file.name());
          frame.writeVarLong(file.length());
        }
      }
      case Read read -> {
        frame.writeByte(Type.READ.ordinal());
        frame.writeInt(read.fileIndex());
        frame.writeVarLong(read.position());
        frame.writeVarInt(read.length());
      }
      case Chunk chunk -> {
        frame.writeByte(Type.CHUNK.ordinal());
        frame.writeByteArray(chunk.bytes());
      }
    }
    connection.endFrame();
  }

  static SnapshotMessage readFrom(ByteReader frame) {
    int version = frame.readByte();
    if (version != VERSION) {
      throw new MalformedDataException(
          "snapshot protocol version " + version + " differs from " + VERSION);
    }
    return switch (frame.readEnum(Type.values())) {
      case OPEN -> new Open(frame.readVarInt(), frame.readVarLong());
      case MANIFEST ->
          new Manifest(
              frame.readVarLong(), frame.readVarLong(), frame.readVarInt(), readFiles(frame));
      case READ -> new Read(frame.readInt(), frame.readVarLong(), frame.readVarInt());
      case CHUNK -> new Chunk(frame.readByteArray());
    };
  }

  private static List<RetainedFile> readFiles(ByteReader frame) {
    List<RetainedFile> files = new ArrayList<>();
    for (int remaining = frame.readCount(); remaining > 0; remaining--) {
      String name = frame.readString();
      if (!FILE_NAME_PATTERN.matcher(name).matches()) {
        throw new MalformedDataException("invalid file name '" + name + "' in a manifest");
      }
      files.add(new RetainedFile(name, frame.readVarLong()));
    }
    return files;
  }
}
