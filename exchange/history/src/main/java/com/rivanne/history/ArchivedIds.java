package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * An upper bound on each firm's archived IDs: the highest IDs at the close of the last archived
 * day. Owned by the shard's event loop.
 */
final class ArchivedIds {
  // The encoded bounds of the last archived day and of each later closed day.
  private final NavigableMap<Integer, byte[]> boundsByDay = new TreeMap<>();
  private int archivedDay;
  // Decoded on first use, because only requests of an unknown day need them.
  private final Int2ObjectHashMap<FirmIdTable> decodedBoundsByDay = new Int2ObjectHashMap<>();

  void addDay(int day, byte[] encodedBounds) {
    boundsByDay.put(day, encodedBounds);
  }

  void archiveThrough(int day) {
    boundsByDay.headMap(day).clear();
    archivedDay = day;
    decodedBoundsByDay.clear();
  }

  /** Returns false only if no archived day has used {@code id}. */
  boolean mightContain(int firm, ClientOrderId id) {
    return mightContainThrough(archivedDay, firm, id);
  }

  /** As {@link #mightContain} once {@code day}, which is closed, is the last archived day. */
  boolean mightContainThrough(int day, int firm, ClientOrderId id) {
    FirmIdTable archivedBounds = decodedBoundsByDay.get(day);
    if (archivedBounds == null) {
      byte[] encodedBounds = boundsByDay.get(day);
      if (encodedBounds == null) {
        return day > 0;
      }
      archivedBounds = new FirmIdTable();
      archivedBounds.restoreRows(new ByteReader(encodedBounds), /* withWords= */ false);
      decodedBoundsByDay.put(day, archivedBounds);
    }
    return !archivedBounds.isAbove(FirmIdTable.getCounter(firm, id), id);
  }

  Consumer<ByteWriter> captureState() {
    NavigableMap<Integer, byte[]> captured = new TreeMap<>(boundsByDay);
    return state -> {
      state.writeVarInt(captured.size());
      captured.forEach(
          (day, encodedBounds) -> {
            state.writeVarInt(day);
            state.writeByteArray(encodedBounds);
          });
    };
  }

  void restoreState(ByteReader state) {
    for (int remainingCount = state.readCount(); remainingCount > 0; remainingCount--) {
      addDay(state.readVarInt(), state.readByteArray());
    }
  }
}
