package com.rivanne.matching.auction;

import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The closing prices of a shard's days that are not archived. Owned by the shard's event loop. */
public final class ClosingPriceLog {
  // Encoded lists, which are never modified.
  private final NavigableMap<Integer, byte[]> closesByDay = new TreeMap<>();

  /** Returns no price for a day that is open, archived or from before cluster version 5. */
  public List<InstrumentClose> listCloses(int day) {
    byte[] closes = closesByDay.get(day);
    return closes == null
        ? List.of()
        : ListCodec.readList(new ByteReader(closes), InstrumentClose::readFrom);
  }

  void addDay(int day, List<InstrumentClose> closes) {
    ByteWriter writer = new ByteWriter();
    ListCodec.writeList(writer, closes, InstrumentClose::writeTo);
    closesByDay.put(day, writer.toByteArray());
  }

  void removeDaysThrough(int archivedDay) {
    closesByDay.headMap(archivedDay, true).clear();
  }

  /** Returns an encoder of the current state that any thread may run. */
  public Consumer<ByteWriter> captureState() {
    Map<Integer, byte[]> captured = new TreeMap<>(closesByDay);
    return writer -> {
      writer.writeVarInt(captured.size());
      captured.forEach(
          (day, closes) -> {
            writer.writeVarInt(day);
            writer.writeByteArray(closes);
          });
    };
  }

  public void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      closesByDay.put(reader.readVarInt(), reader.readByteArray());
    }
  }

  public long estimateHeapBytes() {
    return closesByDay.values().stream().mapToLong(closes -> closes.length).sum();
  }
}
