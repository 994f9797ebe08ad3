package com.rivanne.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Encodes a list as a varint count followed by its elements, of at least one byte each. */
public final class ListCodec {
  private ListCodec() {}

  public static <T> void writeList(
      ByteWriter writer, List<T> elements, BiConsumer<T, ByteWriter> elementWriter) {
    writer.writeVarInt(elements.size());
    for (T element : elements) {
      elementWriter.accept(element, writer);
    }
  }

  public static <T> List<T> readList(ByteReader reader, Function<ByteReader, T> elementReader) {
    int count = reader.readCount();
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(elementReader.apply(reader));
    }
    return Collections.unmodifiableList(elements);
  }
}
