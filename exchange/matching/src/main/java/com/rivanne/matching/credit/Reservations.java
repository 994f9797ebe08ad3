package com.rivanne.matching.credit;

import com.rivanne.cluster.credit.ReservationRow;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A shard's reservations, at most one for each firm and side. Not thread-safe. */
final class Reservations {
  // With its row in a report, and its slot in the map.
  private static final int RESERVATION_BYTES = 192;

  // Both at twice the firm plus the side's code.
  private final BitSet indexes = new BitSet();
  private Int2ObjectHashMap<Reservation> byIndex = new Int2ObjectHashMap<>();

  @Nullable Reservation findReservation(int firm, int side) {
    return indexes.get(2 * firm + side) ? byIndex.get(2 * firm + side) : null;
  }

  boolean hasReservation(int firm) {
    return indexes.get(2 * firm) || indexes.get(2 * firm + 1);
  }

  Reservation addReservation(int firm, int side) {
    indexes.set(2 * firm + side);
    return byIndex.computeIfAbsent(2 * firm + side, _ -> new Reservation());
  }

  /** Ages every reservation, and adds its firm to {@code firms}. */
  void startCount(BitSet firms) {
    indexes.stream()
        .forEach(
            index -> {
              byIndex.get(index).startCount();
              firms.set(index / 2);
            });
  }

  /** Removes the expired reservations, and returns the rows of the others for a report. */
  List<ReservationRow> createRows() {
    List<ReservationRow> rows = new ArrayList<>();
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      Reservation reservation = byIndex.get(index);
      if (reservation.isExpired()) {
        removeIndex(index);
      } else {
        rows.add(reservation.createRow(index / 2, index % 2));
      }
    }
    return rows;
  }

  void removeReservations(int firm) {
    removeIndex(2 * firm);
    removeIndex(2 * firm + 1);
  }

  void removeAllReservations() {
    byIndex = new Int2ObjectHashMap<>();
    indexes.clear();
  }

  long estimateHeapBytes() {
    return (long) RESERVATION_BYTES * byIndex.size() + indexes.size() / Byte.SIZE;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(byIndex.size());
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      writer.writeVarInt(index);
      byIndex.get(index).writeTo(writer);
    }
  }

  void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      int index = reader.readVarInt();
      indexes.set(index);
      byIndex.put(index, Reservation.readFrom(reader));
    }
  }

  private void removeIndex(int index) {
    byIndex.remove(index);
    indexes.clear(index);
  }
}
