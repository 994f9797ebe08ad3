package com.rivanne.fix;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The offsets that an {@link InitiatorClock} has had on a session's connections, oldest first. Each
 * is below the next, as before a step back. Stored by the gateway's wall clock, and used by the
 * event loop's.
 */
record ClockHistory(List<Period> periods) {
  static final ClockHistory EMPTY = new ClockHistory(List.of());

  /** The end of a period whose connection was open when it was stored. */
  static final long OPEN_END_US = Long.MAX_VALUE;

  private static final int MAX_PERIOD_COUNT = 16;
  // SendingTime is valid within 120 s of the gateway's clock, in either direction.
  private static final long MAX_STEP_US = TimeUnit.SECONDS.toMicros(240);

  /** No timestamp of the period plus {@code offsetUs} follows the arrival of its message. */
  record Period(long offsetUs, long endTimeUs) {}

  static ClockHistory readFrom(ByteReader reader) {
    Period[] periods = new Period[reader.readCount()];
    Arrays.setAll(periods, _ -> new Period(reader.readSignedVarLong(), reader.readLong()));
    return new ClockHistory(List.of(periods));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(periods.size());
    for (Period period : periods) {
      writer.writeSignedVarLong(period.offsetUs());
      writer.writeLong(period.endTimeUs());
    }
  }

  /** Appends {@code added} in place of the periods whose bounds it implies. */
  ClockHistory addPeriod(Period added) {
    List<Period> result = new ArrayList<>(periods);
    result.removeIf(period -> period.offsetUs() >= added.offsetUs());
    result.add(added);
    int firstIndex = Math.max(0, result.size() - MAX_PERIOD_COUNT);
    return new ClockHistory(List.copyOf(result.subList(firstIndex, result.size())));
  }

  /** Converts between two clocks with these simultaneous readings, and ends any open period. */
  ClockHistory convertClock(long sourceNowUs, long targetNowUs) {
    long shiftUs = targetNowUs - sourceNowUs;
    List<Period> result = new ArrayList<>();
    for (Period period : periods) {
      long endTimeUs = period.endTimeUs() == OPEN_END_US ? sourceNowUs : period.endTimeUs();
      result.add(new Period(period.offsetUs() + shiftUs, endTimeUs + shiftUs));
    }
    return new ClockHistory(List.copyOf(result));
  }

  /**
   * Returns the offset of the last period that had ended by {@code timeUs}, or else of the first
   * period. Returns Long.MAX_VALUE without periods.
   */
  long findOffsetUsBefore(long timeUs) {
    long offsetUs = periods.isEmpty() ? Long.MAX_VALUE : periods.getFirst().offsetUs();
    for (Period period : periods) {
      if (period.endTimeUs() <= timeUs) {
        offsetUs = period.offsetUs();
      }
    }
    return offsetUs;
  }

  /** Returns the lowest offset at which the initiator's clock has shown {@code timestampUs}. */
  long findMinOffsetUs(long timestampUs, long currentOffsetUs) {
    long minOffsetUs = currentOffsetUs;
    for (Period period : periods) {
      long offsetUs = Math.max(period.offsetUs(), currentOffsetUs - MAX_STEP_US);
      if (offsetUs < minOffsetUs && timestampUs + offsetUs <= period.endTimeUs()) {
        minOffsetUs = offsetUs;
      }
    }
    return minOffsetUs;
  }
}
