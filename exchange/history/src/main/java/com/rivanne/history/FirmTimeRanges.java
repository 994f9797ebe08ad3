package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Timestamps;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * For each firm, two ranges that contain every transact time that was added: all values up to a
 * highest one, and a separate range for values far in the future. So a wrong year or unit does not
 * cover the firm's later values. Any thread may read an instance that is no longer modified.
 */
final class FirmTimeRanges {
  // Above the offset of any time zone.
  private static final long MAX_LEAD_US = TimeUnit.DAYS.toMicros(1);
  // The words of a firm's row. Each is Timestamps.NONE at first.
  private static final int HIGHEST = 0;
  private static final int FUTURE_START = 1;
  private static final int FUTURE_END = 2;

  private final PagedRows times;

  FirmTimeRanges() {
    this(new PagedRows());
  }

  private FirmTimeRanges(PagedRows times) {
    this.times = times;
  }

  /** Returns the heap of {@code copies}, which are in the order of their capture. */
  static long estimateHeapBytes(List<FirmTimeRanges> copies) {
    return PagedRows.estimateHeapBytes(copies.stream().map(copy -> copy.times).toList());
  }

  /** Returns the heap of these ranges, with what they share with their copies. */
  long estimateHeapBytes() {
    return times.estimateHeapBytes();
  }

  /**
   * Reads the output of {@link #writeChanges}. Releases up to 0.4.0 listed unchanged values too.
   */
  void readChanges(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      long key = reader.readVarLong();
      times.setWord((int) key, (int) (key >>> Integer.SIZE), reader.readVarLong());
    }
  }

  /** Writes the values that differ from those of {@code earlier}. */
  void writeChanges(ByteWriter writer, FirmTimeRanges earlier) {
    int[] firms = times.findChangedRows(earlier.times);
    ByteWriter values = new ByteWriter();
    int valueCount = 0;
    for (int word = HIGHEST; word <= FUTURE_END; word++) {
      for (int firm : firms) {
        long timeUs = times.getWord(firm, word);
        if (timeUs != earlier.times.getWord(firm, word)) {
          values.writeVarLongPair(((long) word << Integer.SIZE) | firm, timeUs);
          valueCount++;
        }
      }
    }
    writer.writeVarInt(valueCount);
    writer.writeBytes(values);
  }

  /** Returns a copy that shares its unchanged pages with these ranges. */
  FirmTimeRanges copyRanges() {
    return new FirmTimeRanges(times.captureCopy());
  }

  boolean isEmpty() {
    return times.isEmpty();
  }

  boolean containsTime(int firm, long timeUs) {
    return timeUs <= times.getWord(firm, HIGHEST)
        || (timeUs <= times.getWord(firm, FUTURE_END)
            && timeUs >= times.getWord(firm, FUTURE_START));
  }

  /** {@code shardTimeUs} only selects the range that grows, so it need not be right. */
  void addTime(int firm, long timeUs, long shardTimeUs) {
    long highestUs = times.getWord(firm, HIGHEST);
    if (shardTimeUs == Timestamps.NONE || timeUs - shardTimeUs <= MAX_LEAD_US) {
      if (timeUs > highestUs) {
        times.setWord(firm, HIGHEST, timeUs);
      }
    } else if (timeUs > highestUs) {
      long endUs = times.getWord(firm, FUTURE_END);
      // A range that the highest value has passed is no longer needed.
      long startUs = endUs <= highestUs ? timeUs : times.getWord(firm, FUTURE_START);
      times.setWord(firm, FUTURE_START, Math.min(startUs, timeUs));
      times.setWord(firm, FUTURE_END, Math.max(endUs, timeUs));
    }
  }
}
