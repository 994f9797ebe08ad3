package com.rivanne.history;

import com.rivanne.codec.ByteWriter;

/**
 * Encodes the verdicts of one entry for the {@link VerdictReader}. Not thread-safe.
 *
 * <pre>
 * verdicts = openDay archivedDay (precedingDefaultCount verdict)*
 * </pre>
 */
final class VerdictBuffer {
  private final HistoryDays days;
  private final ByteWriter bytes = new ByteWriter();
  private int defaultCount;

  VerdictBuffer(HistoryDays days) {
    this.days = days;
  }

  int getLength() {
    return bytes.getLength();
  }

  /** Adds default verdicts that hold under any days. */
  void addDefaults(int count) {
    defaultCount += count;
  }

  void addVerdict(Verdict verdict) {
    writeDaysIfEmpty();
    if (verdict.isDefault()) {
      defaultCount++;
      return;
    }
    bytes.writeVarInt(defaultCount);
    verdict.writeTo(bytes);
    defaultCount = 0;
  }

  /** Appends the verdicts with their length to {@code entry}, and removes them. */
  void drainVerdicts(ByteWriter entry) {
    writeDaysIfEmpty();
    entry.writeVarInt(bytes.getLength());
    entry.writeBytes(bytes);
    bytes.clear();
    defaultCount = 0;
  }

  /** Days only advance, so those of the first verdict show whether any is outdated. */
  private void writeDaysIfEmpty() {
    if (bytes.isEmpty()) {
      bytes.writeVarInt(days.getOpenDay());
      bytes.writeVarInt(days.getArchivedDay());
    }
  }
}
