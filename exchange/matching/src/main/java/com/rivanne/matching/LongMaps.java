package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

/** Encodes a map of non-negative values in the order of its keys, which all replicas share. */
final class LongMaps {
  private LongMaps() {}

  /** Returns an encoder of the current entries that any thread may run. */
  static Consumer<ByteWriter> captureEntries(Long2LongHashMap map) {
    ByteWriter entries = new ByteWriter();
    map.forEachLong(
        (key, value) -> {
          entries.writeLong(key);
          entries.writeLong(value);
        });
    return writer -> {
      var reader = new ByteReader(entries.getArray(), 0, entries.getLength());
      var sortedEntries = new TreeMap<Long, Long>();
      while (reader.hasRemaining()) {
        sortedEntries.put(reader.readLong(), reader.readLong());
      }
      writer.writeVarInt(sortedEntries.size());
      sortedEntries.forEach(writer::writeVarLongPair);
    };
  }

  static void readEntries(ByteReader reader, Long2LongHashMap map) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      map.put(reader.readVarLong(), reader.readVarLong());
    }
  }
}
