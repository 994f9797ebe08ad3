package com.rivanne.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * The storage of a {@link RaftLog}, which checks every index.
 *
 * <p>Entries live for seconds, so as separate objects each would be copied by the garbage collector
 * in a pause. Here they sit in pages that are too large to be moved. They are sent, written and
 * applied from there.
 */
final class PagedEntries {
  private static final int MIN_PAGE_BYTES = 256;
  // With its array header, a page fills one heap region of 1 MiB.
  private static final int MAX_PAGE_BYTES = (1 << 20) - 64;
  // The collector copies every smaller page, so there are few of them.
  private static final long GROWTH_FACTOR = 16;

  // Never empty. Together they hold consecutive indexes.
  private final List<LogPage> pages = new ArrayList<>();
  // The arrays that the last release freed. As garbage, each would wait for a marking cycle.
  private final List<byte[]> spareArrays = new ArrayList<>();
  private LogPage lastPage;

  PagedEntries(long firstIndex) {
    lastPage = new LogPage(new byte[MIN_PAGE_BYTES], firstIndex, 0);
    pages.add(lastPage);
  }

  long getLastIndex() {
    return lastPage.getLastIndex();
  }

  long getTerm(long index) {
    return findPage(index).getTerm(index);
  }

  /** The payload stays at its position until the entry is truncated or released. */
  Entry getEntry(long index) {
    return findPage(index).getEntry(index);
  }

  /** Also accepts the index before the first entry. */
  long getLogBytesThrough(long index) {
    return findPage(index + 1).getLogBytesThrough(index);
  }

  void appendEntry(Entry entry) {
    long index = getLastIndex() + 1;
    if (!lastPage.hasSpaceFor(entry)) {
      int grownBytes = (int) Math.min(GROWTH_FACTOR * lastPage.getArray().length, MAX_PAGE_BYTES);
      int capacityBytes = Math.max(grownBytes, LogPage.measureEntry(entry));
      byte[] bytes =
          capacityBytes == MAX_PAGE_BYTES && !spareArrays.isEmpty()
              ? spareArrays.removeLast()
              : new byte[capacityBytes];
      lastPage = new LogPage(bytes, index, getLogBytesThrough(index - 1));
      pages.add(lastPage);
    }
    lastPage.appendEntry(entry);
  }

  void truncateAfter(long index) {
    pages.removeIf(page -> page.getFirstIndex() > index + 1);
    lastPage = pages.getLast();
    lastPage.truncateAfter(index);
  }

  /** Frees the pages that hold nothing after {@code index}. */
  void releaseThrough(long index) {
    List<LogPage> releasedPages = pages.subList(0, pages.indexOf(findPage(index + 1)));
    if (!releasedPages.isEmpty()) {
      spareArrays.clear();
      releasedPages.stream()
          .map(LogPage::getArray)
          .filter(bytes -> bytes.length == MAX_PAGE_BYTES)
          .forEach(spareArrays::add);
      releasedPages.clear();
    }
  }

  long estimateHeapBytes() {
    return pages.stream().mapToLong(page -> page.getArray().length).sum()
        + (long) spareArrays.size() * MAX_PAGE_BYTES;
  }

  /** Returns the last page that starts at or before {@code index}. */
  private LogPage findPage(long index) {
    if (index >= lastPage.getFirstIndex()) {
      return lastPage;
    }
    int low = 0;
    int high = pages.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (pages.get(middle).getFirstIndex() <= index) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return pages.get(low);
  }
}
