package com.rivanne.storage;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A {@link RetainedFile} of a snapshot, with the checksum of each {@link Extent}. */
public record ManifestEntry(String name, long length, List<Integer> checksums) {
  private static final Pattern NAME_PATTERN = Pattern.compile("\\w[\\w.-]{0,199}");

  public ManifestEntry {
    checksums = List.copyOf(checksums);
  }

  /** Reads a file name, which may come from a peer and must not escape its directory. */
  public static String readFileName(ByteReader reader) {
    String name = reader.readString();
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new MalformedDataException("invalid retained file name '" + name + "'");
    }
    return name;
  }

  static ManifestEntry readFrom(ByteReader reader) {
    String name = readFileName(reader);
    long length = reader.readVarLong();
    if (length < 0) {
      throw new MalformedDataException("file " + name + " has negative length " + length);
    }
    List<Integer> checksums = new ArrayList<>();
    for (long position = 0; position < length; position += Extent.MAX_BYTES) {
      checksums.add(reader.readInt());
    }
    return new ManifestEntry(name, length, checksums);
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(name);
    writer.writeVarLong(length);
    checksums.forEach(writer::writeInt);
  }

  Stream<Extent> streamExtents() {
    return IntStream.range(0, checksums.size()).mapToObj(this::getExtent);
  }

  private Extent getExtent(int index) {
    long position = (long) index * Extent.MAX_BYTES;
    int extentLength = (int) Math.min(Extent.MAX_BYTES, length - position);
    return new Extent(name, position, extentLength, checksums.get(index));
  }
}
