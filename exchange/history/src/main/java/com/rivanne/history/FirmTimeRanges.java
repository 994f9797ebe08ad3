package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Timestamps;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * For each firm, two ranges that contain every transact time that was added: all values up to a
 * highest one, and a separate range for values far in the future. So a wrong year or unit does not
 * cover the firm's later values. Any thread may read an instance that is no longer modified.
 */
final class FirmTimeRanges {
  // Above the offset of any time zone.
  private static final long MAX_LEAD_US = TimeUnit.DAYS.toMicros(1);
  // Added to a firm, these give the keys of its range of future values.
  private static final long FUTURE_START = 1L << 32;
  private static final long FUTURE_END = 2L << 32;

  private final Long2LongHashMap timesByKey;

  FirmTimeRanges() {
    this(new Long2LongHashMap(Timestamps.NONE));
  }

  private FirmTimeRanges(Long2LongHashMap timesByKey) {
    this.timesByKey = timesByKey;
  }

  static FirmTimeRanges readFrom(ByteReader reader) {
    var ranges = new FirmTimeRanges();
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      ranges.timesByKey.put(reader.readVarLong(), reader.readVarLong());
    }
    return ranges;
  }

  /** Sorts the keys, so that the bytes do not depend on the map's history. */
  void writeTo(ByteWriter writer) {
    // The map's own iterators are cached in it, and therefore not thread-safe.
    LongStream.Builder keys = LongStream.builder();
    timesByKey.forEachLong((key, _) -> keys.add(key));
    writer.writeVarInt(timesByKey.size());
    keys.build().sorted().forEach(key -> writer.writeVarLongPair(key, timesByKey.get(key)));
  }

  FirmTimeRanges copyRanges() {
    return new FirmTimeRanges(new Long2LongHashMap(timesByKey));
  }

  boolean isEmpty() {
    return timesByKey.isEmpty();
  }

  boolean containsTime(int firm, long timeUs) {
    return timeUs <= timesByKey.get(firm)
        || (timeUs <= timesByKey.get(FUTURE_END + firm)
            && timeUs >= timesByKey.get(FUTURE_START + firm));
  }

  /** {@code shardTimeUs} only selects the range that grows, so it need not be right. */
  void addTime(int firm, long timeUs, long shardTimeUs) {
    long highestUs = timesByKey.get(firm);
    if (shardTimeUs == Timestamps.NONE || timeUs - shardTimeUs <= MAX_LEAD_US) {
      if (timeUs > highestUs) {
        timesByKey.put(firm, timeUs);
      }
    } else if (timeUs > highestUs) {
      long endUs = timesByKey.get(FUTURE_END + firm);
      // A range that the highest value has passed is no longer needed.
      long startUs = endUs <= highestUs ? timeUs : timesByKey.get(FUTURE_START + firm);
      timesByKey.put(FUTURE_START + firm, Math.min(startUs, timeUs));
      timesByKey.put(FUTURE_END + firm, Math.max(endUs, timeUs));
    }
  }
}
