package com.rivanne.settlement;

import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.storage.BlockLog;
import com.rivanne.storage.BlockReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds slices in an immutable view of an {@link EpochStore}. Used by one worker at a time. */
final class SliceReader implements AutoCloseable {
  private final BlockReader blocks;
  private final NetsPosition writtenEnd;
  private final NavigableMap<NetsPosition, StoredSlice> unwrittenSlicesByEnd;
  // The rest of the last block read, for searches from lastPosition on.
  private final Deque<StoredSlice> blockSlices = new ArrayDeque<>();
  private NetsPosition lastPosition = NetsPosition.atStartOf(0);

  SliceReader(
      BlockLog log,
      NetsPosition writtenEnd,
      NavigableMap<NetsPosition, StoredSlice> unwrittenSlicesByEnd) {
    this.blocks = log.openReader(0);
    this.writtenEnd = writtenEnd;
    this.unwrittenSlicesByEnd = unwrittenSlicesByEnd;
  }

  /** Returns the first slice that ends after {@code position}, or null if there is none. */
  @Nullable StoredSlice findSlice(NetsPosition position) {
    if (position.compareTo(writtenEnd) >= 0) {
      Map.Entry<NetsPosition, StoredSlice> entry = unwrittenSlicesByEnd.higherEntry(position);
      return entry == null ? null : entry.getValue();
    }
    if (position.compareTo(lastPosition) < 0) {
      blockSlices.clear();
    }
    lastPosition = position;
    blocks.seekToKey(EpochStore.toBlockKey(position));
    while (true) {
      if (blockSlices.isEmpty()) {
        blockSlices.addAll(
            EpochStore.decodeBlock(Objects.requireNonNull(blocks.readNextBlock()).payload()));
      }
      if (blockSlices.getFirst().getEnd().compareTo(position) > 0) {
        return blockSlices.getFirst();
      }
      blockSlices.removeFirst();
    }
  }

  /** Releases the file handles. A later search opens them again. */
  @Override
  public void close() {
    blocks.close();
  }
}
