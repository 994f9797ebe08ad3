package com.rivanne.history;

import static com.rivanne.history.PagedRows.PAGE_SHIFT;
import static com.rivanne.protocol.ClientOrderId.TEXT_WORD_COUNT;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on each firm's archived IDs: the highest IDs at the close of the last archived
 * day. Owned by the shard's event loop.
 *
 * <p>A day takes heap only for the pages in which an ID has risen, and a snapshot lists only those
 * IDs. Releases up to 0.4.0 listed all IDs for each day, which restores the same bounds.
 */
final class ArchivedIds {
  private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;

  // The bounds of the last archived day and of each later closed day.
  private final NavigableMap<Integer, PagedRows> boundsByDay = new TreeMap<>();
  // Equals the last of them.
  private final PagedRows latestBounds = new PagedRows();
  private final long[] textWords = new long[TEXT_WORD_COUNT];
  private int archivedDay;
  private @Nullable PagedRows archivedBounds;
  private long heapBytes;

  /** No ID of the previous day may be missing from {@code highestIds}. */
  void addDay(int day, FirmIdTable highestIds) {
    highestIds.visitCounters(
        (counter, _) -> setBound(FirmIdTable.getFirm(counter), highestIds.getId(counter)));
    boundsByDay.put(day, latestBounds.captureCopy());
    onDaysChange();
  }

  void archiveThrough(int day) {
    boundsByDay.headMap(day).clear();
    archivedDay = day;
    onDaysChange();
  }

  long estimateHeapBytes() {
    return heapBytes;
  }

  /** Returns false only if no archived day has used {@code id}. */
  boolean mightContain(int firm, ClientOrderId id) {
    return archivedBounds == null ? archivedDay > 0 : !isAbove(archivedBounds, firm, id);
  }

  /** As {@link #mightContain} once {@code day}, which is closed, is the last archived day. */
  boolean mightContainThrough(int day, int firm, ClientOrderId id) {
    PagedRows bounds = boundsByDay.get(day);
    return bounds == null ? day > 0 : !isAbove(bounds, firm, id);
  }

  Consumer<ByteWriter> captureState() {
    NavigableMap<Integer, PagedRows> captured = new TreeMap<>(boundsByDay);
    return state -> {
      state.writeVarInt(captured.size());
      PagedRows earlier = new PagedRows();
      for (var entry : captured.entrySet()) {
        state.writeVarInt(entry.getKey());
        state.writeByteArray(encodeChanges(entry.getValue(), earlier));
        earlier = entry.getValue();
      }
    };
  }

  void restoreState(ByteReader state) {
    ClientOrderId id = new ClientOrderId();
    for (int remainingCount = state.readCount(); remainingCount > 0; remainingCount--) {
      int day = state.readVarInt();
      ByteReader changes = new ByteReader(state.readByteArray());
      for (int rowCount = changes.readCount(); rowCount > 0; rowCount--) {
        setBound(changes.readVarInt(), id.readFrom(changes));
      }
      boundsByDay.put(day, latestBounds.captureCopy());
    }
    onDaysChange();
  }

  private void onDaysChange() {
    archivedBounds = boundsByDay.get(archivedDay);
    heapBytes = PagedRows.estimateHeapBytes(List.copyOf(boundsByDay.values()));
  }

  private boolean isAbove(PagedRows bounds, int firm, ClientOrderId id) {
    if (FirmIdTable.getCounter(firm, id) == FirmIdTable.NO_COUNTER) {
      return false;
    }
    int row = getRow(firm, id);
    long firstWord = bounds.getWord(row, 0);
    if (id.isNumber()) {
      return id.getNumber() > firstWord;
    }
    return firstWord == 0 || id.compareTextWords(loadText(bounds, row, textWords), 0) > 0;
  }

  private void setBound(int firm, ClientOrderId id) {
    int row = getRow(firm, id);
    if (id.isNumber()) {
      latestBounds.setWord(row, 0, id.getNumber());
      return;
    }
    // The highest word comes first, so that the page grows only once.
    for (int word = TEXT_WORD_COUNT - 1; word >= 0; word--) {
      latestBounds.setWord(row, word, id.getTextWord(word));
    }
  }

  private static byte[] encodeChanges(PagedRows bounds, PagedRows earlier) {
    int[] rows = bounds.findChangedRows(earlier);
    ByteWriter writer = new ByteWriter();
    ClientOrderId id = new ClientOrderId();
    long[] words = new long[TEXT_WORD_COUNT];
    writer.writeVarInt(rows.length);
    for (int row : rows) {
      writer.writeVarInt(((row >>> 1) & ~PAGE_MASK) | (row & PAGE_MASK));
      if ((row >>> PAGE_SHIFT) % 2 == FirmIdTable.NUMBER) {
        id.setNumber(bounds.getWord(row, 0));
      } else {
        id.setTextWords(loadText(bounds, row, words), 0);
      }
      id.writeTo(writer);
    }
    return writer.toByteArray();
  }

  private static long[] loadText(PagedRows bounds, int row, long[] target) {
    for (int word = 0; word < TEXT_WORD_COUNT; word++) {
      target[word] = bounds.getWord(row, word);
    }
    return target;
  }

  /** Pages of numbers and pages of texts alternate. */
  private static int getRow(int firm, ClientOrderId id) {
    int kind = id.isNumber() ? FirmIdTable.NUMBER : FirmIdTable.TEXT;
    return ((firm & ~PAGE_MASK) << 1) | (kind << PAGE_SHIFT) | (firm & PAGE_MASK);
  }
}
