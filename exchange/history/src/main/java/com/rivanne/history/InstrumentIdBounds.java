package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReferenceData;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Bounds each firm's archived IDs without those of its mass cancels for every instrument, which
 * have their own ID space. Only a counter that has had such an ID differs from {@link RisingIds}.
 * Owned by the shard's event loop.
 */
public final class InstrumentIdBounds {
  private final HistoryKeys keys;
  private final BitSet trackedCounters = new BitSet();
  // For each tracked counter, the highest ID of a request for one instrument, if there was any.
  private final FirmIdTable trackedIds = new FirmIdTable();
  // Lacks the days that ended without a tracked counter.
  private final ArchivedIds archivedIds = new ArchivedIds();
  private boolean enabled;
  // Whether trackedCounters has any, which saves each request a cache line.
  private boolean tracking;

  InstrumentIdBounds(HistoryKeys keys) {
    this.keys = keys;
  }

  /** Sets whether the mass cancels of the current log entry are left out of the bounds. */
  public void setEnabled(boolean enabled) {
    this.enabled = enabled;
  }

  /** Returns false only if no archived day has used {@code id} for one instrument. */
  boolean mightHaveArchivedId(int firm, ClientOrderId id) {
    return archivedIds.mightContain(firm, id);
  }

  /** Call before {@link HistoryKeys} gets {@code id}, which {@code request} uses or uses up. */
  void addId(OrderRequest request, ClientOrderId id) {
    boolean wildcard = enabled && ReferenceData.getWildcardShard(request) >= 0;
    if (!wildcard && !tracking) {
      return;
    }
    int counter = FirmIdTable.getCounter(request.getFirm(), id);
    if (counter == FirmIdTable.NO_COUNTER) {
      return;
    }
    if (trackedCounters.get(counter)) {
      if (!wildcard && trackedIds.isAbove(counter, id)) {
        trackedIds.setId(counter, id);
      }
    } else if (wildcard) {
      trackedCounters.set(counter);
      tracking = true;
      copyId(keys.getRisingIds().getHighestIds(), trackedIds, counter);
    }
  }

  void endDay(int day) {
    if (tracking) {
      FirmIdTable highestIds = keys.getRisingIds().getHighestIds();
      FirmIdTable bounds = new FirmIdTable();
      highestIds.visitCounters(
          (counter, _) ->
              copyId(trackedCounters.get(counter) ? trackedIds : highestIds, bounds, counter));
      archivedIds.addDay(day, bounds);
    }
  }

  long estimateHeapBytes() {
    return trackedIds.estimateHeapBytes() + archivedIds.estimateHeapBytes();
  }

  void archiveThrough(int day) {
    archivedIds.archiveThrough(day);
  }

  /** Returns an encoder of the current state that any thread may run. */
  public Consumer<ByteWriter> captureState() {
    Supplier<FirmIdTable> capturedIds = trackedIds.captureCopy();
    byte[] counters = trackedCounters.toByteArray();
    Consumer<ByteWriter> counterWriter = state -> state.writeByteArray(counters);
    return counterWriter
        .andThen(state -> state.writeBytes(capturedIds.get().encodeIds()))
        .andThen(archivedIds.captureState());
  }

  public void restoreState(ByteReader state) {
    trackedCounters.or(BitSet.valueOf(state.readByteArray()));
    tracking = !trackedCounters.isEmpty();
    trackedIds.restoreRows(state, /* withWords= */ false);
    archivedIds.restoreState(state);
  }

  private static void copyId(FirmIdTable source, FirmIdTable target, int counter) {
    if (source.hasId(counter)) {
      target.setId(counter, source.getId(counter));
    }
  }
}
