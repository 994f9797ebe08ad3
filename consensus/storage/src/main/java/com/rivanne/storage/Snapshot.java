package com.rivanne.storage;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** A replica's state after the log entry ({@code index}, {@code term}), and the files it needs. */
public record Snapshot(long index, long term, byte[] state, List<ManifestEntry> files) {
  public Snapshot {
    files = List.copyOf(files);
  }

  /** Reads the output of {@link #writeMetadata}. */
  public static Snapshot readFrom(ByteReader metadata, byte[] state) {
    long index = metadata.readVarLong();
    long term = metadata.readVarLong();
    List<ManifestEntry> files = new ArrayList<>();
    for (int remaining = metadata.readCount(); remaining > 0; remaining--) {
      files.add(ManifestEntry.readFrom(metadata));
    }
    return new Snapshot(index, term, state, files);
  }

  /** Reads the output of {@link #toByteArray}. */
  public static Snapshot readFrom(ByteReader reader) {
    return readFrom(reader, reader.readByteArray());
  }

  public byte[] toByteArray() {
    ByteWriter writer = new ByteWriter();
    writer.writeByteArray(state);
    writeMetadata(writer);
    return writer.toByteArray();
  }

  /** Writes everything but {@code state}. */
  public void writeMetadata(ByteWriter metadata) {
    metadata.writeVarLong(index);
    metadata.writeVarLong(term);
    metadata.writeVarInt(files.size());
    files.forEach(file -> file.writeTo(metadata));
  }

  /** Returns the extents of all files, those of one file in ascending order. */
  public List<Extent> listExtents() {
    return files.stream().flatMap(ManifestEntry::streamExtents).toList();
  }
}
