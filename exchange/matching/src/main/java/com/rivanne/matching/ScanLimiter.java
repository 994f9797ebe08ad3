package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;

/**
 * Allows each firm one long scan of a book in an epoch for a request that changes nothing, and that
 * it could therefore repeat at no cost. Owned by the shard's event loop; changed only by log
 * entries.
 */
final class ScanLimiter {
  /** The number of resting orders above which a scan is long. */
  static final int MAX_SHORT_SCAN_DEPTH = 1024;

  private final IntHashSet limitedFirms = new IntHashSet();
  private long limitedEpoch;

  boolean isLimited(int firm, long openEpoch) {
    return openEpoch == limitedEpoch && limitedFirms.contains(firm);
  }

  void limitFirm(int firm, long openEpoch) {
    if (openEpoch != limitedEpoch) {
      limitedFirms.clear();
      limitedEpoch = openEpoch;
    }
    limitedFirms.add(firm);
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    ByteWriter state = new ByteWriter();
    state.writeVarLong(limitedEpoch);
    state.writeVarInt(limitedFirms.size());
    limitedFirms.stream().sorted().forEachOrdered(state::writeVarInt);
    return writer -> writer.writeBytes(state);
  }

  void restoreState(ByteReader reader) {
    limitedEpoch = reader.readVarLong();
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      limitedFirms.add(reader.readVarInt());
    }
  }
}
