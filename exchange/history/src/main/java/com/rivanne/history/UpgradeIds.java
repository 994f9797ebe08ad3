package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import java.util.function.Consumer;

/**
 * Bounds the requests that a shard decided before cluster version 6, of which it has no hashes once
 * their days are archived. Owned by the shard's event loop; changed only by log entries.
 */
public final class UpgradeIds {
  private final ArchivedIds bounds = new ArchivedIds();
  private int day;
  private long sequence;

  UpgradeIds() {}

  /** Returns the day that was open at the upgrade, or 0 if no report precedes it. */
  public int getDay() {
    return day;
  }

  /** Returns the sequence of the last report before the upgrade. */
  public long getSequence() {
    return sequence;
  }

  /** Returns false only if {@code firm} did not use {@code id} before the upgrade. */
  public boolean mightContain(int firm, ClientOrderId id) {
    return bounds.mightContainThrough(day, firm, id);
  }

  /** Returns an encoder of the current state that any thread may run. */
  public Consumer<ByteWriter> captureState() {
    int capturedDay = day;
    long capturedSequence = sequence;
    return bounds
        .captureState()
        .andThen(writer -> writer.writeVarLongPair(capturedDay, capturedSequence));
  }

  public void restoreState(ByteReader reader) {
    bounds.restoreState(reader);
    day = reader.readVarInt();
    sequence = reader.readVarLong();
  }

  void setBounds(int openDay, long lastSequence, FirmIdTable highestIds) {
    day = openDay;
    sequence = lastSequence;
    bounds.addDay(openDay, highestIds);
  }

  long estimateHeapBytes() {
    return bounds.estimateHeapBytes();
  }
}
