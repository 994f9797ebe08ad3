package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The last day on which each firm may have used a client order ID of an earlier day. Owned by the
 * shard's event loop; changed only by log entries.
 */
final class IdReuseDays {
  private static final int NOT_TRACKED = 0;

  private int firstTrackedDay = NOT_TRACKED;
  private int[] lastDayByFirm = new int[0];

  /** Call before each batch. The day of the first tracked batch may have had untracked ones. */
  void startBatch(boolean isTracked, int openDay) {
    if (!isTracked) {
      firstTrackedDay = NOT_TRACKED;
    } else if (firstTrackedDay == NOT_TRACKED) {
      firstTrackedDay = openDay + 1;
    }
  }

  void addReuse(int firm, int openDay) {
    if (isTracked(openDay)) {
      if (firm >= lastDayByFirm.length) {
        lastDayByFirm = Arrays.copyOf(lastDayByFirm, 2 * Integer.highestOneBit(firm));
      }
      lastDayByFirm[firm] = openDay;
    }
  }

  /** Returns true only if no day before {@code day} had any ID that {@code firm} used on it. */
  boolean hasOnlyNewIds(int firm, int day) {
    return isTracked(day) && (firm >= lastDayByFirm.length || lastDayByFirm[firm] < day);
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    int capturedFirstDay = firstTrackedDay;
    int[] capturedDays = lastDayByFirm.clone();
    return writer -> {
      writer.writeVarInt(capturedFirstDay);
      writer.writeVarInt(capturedDays.length);
      Arrays.stream(capturedDays).forEach(writer::writeVarInt);
    };
  }

  void restoreState(ByteReader reader) {
    firstTrackedDay = reader.readVarInt();
    lastDayByFirm = new int[reader.readCount()];
    Arrays.setAll(lastDayByFirm, _ -> reader.readVarInt());
  }

  long estimateHeapBytes() {
    return (long) lastDayByFirm.length * Integer.BYTES;
  }

  private boolean isTracked(int day) {
    return firstTrackedDay != NOT_TRACKED && day >= firstTrackedDay;
  }
}
