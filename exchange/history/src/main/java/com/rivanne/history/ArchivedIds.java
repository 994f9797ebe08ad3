package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on each firm's archived IDs: the highest IDs at the close of the last archived
 * day. Owned by the shard's event loop.
 */
final class ArchivedIds {
  // The encoded bounds of the last archived day and of each later closed day.
  private final NavigableMap<Integer, byte[]> boundsByDay = new TreeMap<>();
  private int archivedDay;
  // Decoded on first use, because only requests of an unknown day need it.
  private @Nullable FirmIdTable archivedBounds;

  void addDay(int day, byte[] encodedBounds) {
    boundsByDay.put(day, encodedBounds);
  }

  void archiveThrough(int day) {
    boundsByDay.headMap(day).clear();
    archivedDay = day;
    archivedBounds = null;
  }

  /** Returns false only if no archived day has used {@code id}. */
  boolean mightContain(int firm, ClientOrderId id) {
    if (archivedBounds == null) {
      byte[] encodedBounds = boundsByDay.get(archivedDay);
      if (encodedBounds == null) {
        return archivedDay > 0;
      }
      archivedBounds = new FirmIdTable();
      archivedBounds.restoreState(new ByteReader(encodedBounds), /* withWords= */ false);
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
