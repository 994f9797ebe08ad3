package com.rivanne.matching;

import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.Prices;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The prices that the operator has set while an instrument change was due, but not complete. They
 * follow that change in command order, so they replace the prices that it scales. Owned by the
 * shard's event loop.
 */
final class PriceOverrides {
  /** The ordinal is the code on disk. */
  enum Kind {
    REFERENCE,
    BAND_CENTER
  }

  private record Key(int instrumentId, String changeId, Kind kind) {
    Key(ChangeRecord record, Kind kind) {
      this(record.instrumentId(), record.change().id(), kind);
    }
  }

  private final Map<Key, Long> prices = new LinkedHashMap<>();

  /** Returns {@link Prices#NONE} if the operator has set no price since the change became due. */
  long getPrice(ChangeRecord record, Kind kind) {
    return prices.getOrDefault(new Key(record, kind), Prices.NONE);
  }

  void setPrice(ChangeRecord record, Kind kind, long price) {
    prices.put(new Key(record, kind), price);
  }

  void removeReferences(IntPredicate instrumentFilter) {
    prices
        .keySet()
        .removeIf(key -> key.kind() == Kind.REFERENCE && instrumentFilter.test(key.instrumentId()));
  }

  void retainPendingChanges(List<ChangeRecord> records) {
    if (!prices.isEmpty()) {
      prices
          .keySet()
          .retainAll(
              records.stream()
                  .filter(ChangeRecord::isPending)
                  .flatMap(record -> Stream.of(Kind.values()).map(kind -> new Key(record, kind)))
                  .collect(Collectors.toSet()));
    }
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    var entries = prices.entrySet().stream().map(Map.Entry::copyOf).toList();
    return writer -> ListCodec.writeList(writer, entries, PriceOverrides::writeEntry);
  }

  void restoreState(ByteReader reader) {
    ListCodec.readList(reader, PriceOverrides::readEntry)
        .forEach(entry -> prices.put(entry.getKey(), entry.getValue()));
  }

  private static void writeEntry(Map.Entry<Key, Long> entry, ByteWriter writer) {
    writer.writeVarInt(entry.getKey().instrumentId());
    writer.writeString(entry.getKey().changeId());
    writer.writeByte(entry.getKey().kind().ordinal());
    writer.writeVarLong(entry.getValue());
  }

  private static Map.Entry<Key, Long> readEntry(ByteReader reader) {
    return Map.entry(
        new Key(reader.readVarInt(), reader.readString(), reader.readEnum(Kind.values())),
        reader.readVarLong());
  }
}
