package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.RequestTerms;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntCounterMap;

/**
 * A bounded set of rejected requests whose results the history cannot give. Each is kept until a
 * given trading day is archived. Owned by the shard's event loop; changed only by log entries.
 */
final class RejectionTable {
  static final int NOT_REJECTED = 0;

  private static final int MAX_COUNT_PER_FIRM = 256;
  private static final int MAX_COUNT = 16_384;
  private static final Comparator<Key> KEY_ORDER =
      Comparator.comparingInt(Key::firm).thenComparingInt(Key::day).thenComparing(Key::content);
  // With the text of its key.
  private static final int BYTES_PER_REQUEST = 250;

  private final NavigableMap<Key, Integer> recordedDays = new TreeMap<>(KEY_ORDER);
  private final Int2IntCounterMap countsByFirm = new Int2IntCounterMap(0);

  private record Key(int firm, int day, String content) {}

  /** Returns the {@code recordedDay} of an equal request, or {@link #NOT_REJECTED}. */
  int findRecordedDay(OrderRequest request, int lastDay) {
    return recordedDays.isEmpty() || countsByFirm.get(request.getFirm()) == 0
        ? NOT_REJECTED
        : recordedDays.getOrDefault(createKey(request, lastDay), NOT_REJECTED);
  }

  boolean isEmpty() {
    return recordedDays.isEmpty();
  }

  boolean hasCapacity(int firm) {
    return recordedDays.size() < MAX_COUNT && countsByFirm.get(firm) < MAX_COUNT_PER_FIRM;
  }

  void addRequest(OrderRequest request, int lastDay, int recordedDay) {
    addKey(createKey(request, lastDay), recordedDay);
  }

  /** Removes the requests whose last day is at most {@code archivedDay}. */
  void removeArchivedRequests(int archivedDay) {
    recordedDays.keySet().removeIf(key -> key.day() <= archivedDay);
    countsByFirm.clear();
    recordedDays.keySet().forEach(key -> countsByFirm.incrementAndGet(key.firm()));
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    NavigableMap<Key, Integer> captured = new TreeMap<>(recordedDays);
    return writer -> {
      writer.writeVarInt(captured.size());
      captured.forEach(
          (key, recordedDay) -> {
            writer.writeVarInt(key.firm());
            writer.writeVarInt(key.day());
            writer.writeString(key.content());
            writer.writeVarInt(recordedDay);
          });
    };
  }

  void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      addKey(
          new Key(reader.readVarInt(), reader.readVarInt(), reader.readString()),
          reader.readVarInt());
    }
  }

  long estimateHeapBytes() {
    return (long) recordedDays.size() * BYTES_PER_REQUEST;
  }

  private void addKey(Key key, int recordedDay) {
    if (recordedDays.put(key, recordedDay) == null) {
      countsByFirm.incrementAndGet(key.firm());
    }
  }

  private static Key createKey(OrderRequest request, int lastDay) {
    return new Key(request.getFirm(), lastDay, RequestTerms.formatTerms(request));
  }
}
