package com.rivanne.history;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rows of words that are 0 at first, in copy-on-write pages. A copy shares every page that has not
 * changed since, so the copies of many days take heap only for their changes. Not thread-safe, but
 * any thread may read a copy that is not modified.
 */
final class PagedRows {
  static final int PAGE_SHIFT = 5;

  private static final int ROWS_PER_PAGE = 1 << PAGE_SHIFT;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final long[] EMPTY_PAGE = {};

  // The rows of a page have equal lengths, which cover the highest word that one of them has set.
  private long[][] pages;
  // The pages that no copy shares. If there is none, a copy may share the array of pages too.
  private final BitSet ownedPages = new BitSet(0);
  private long pageBytes;

  PagedRows() {
    this(new long[0][], 0);
  }

  private PagedRows(long[][] pages, long pageBytes) {
    this.pages = pages;
    this.pageBytes = pageBytes;
  }

  /** Returns the heap of {@code copies}, which are in the order of their capture. */
  static long estimateHeapBytes(List<PagedRows> copies) {
    long byteCount = 0;
    PagedRows earlier = new PagedRows();
    for (PagedRows copy : copies) {
      byteCount += copy.estimateUnsharedBytes(earlier);
      earlier = copy;
    }
    return byteCount;
  }

  /** Returns the heap of all pages, also of the shared ones. */
  long estimateHeapBytes() {
    return pageBytes + (long) pages.length * Integer.BYTES;
  }

  boolean isEmpty() {
    return pages.length == 0;
  }

  long getWord(int row, int word) {
    long[] page = getPage(row >>> PAGE_SHIFT);
    return word < getRowLength(page) ? page[getOffset(page, row) + word] : 0;
  }

  void setWord(int row, int word, long value) {
    if (getWord(row, word) != value) {
      long[] page = getWritablePage(row >>> PAGE_SHIFT, word + 1);
      page[getOffset(page, row) + word] = value;
    }
  }

  PagedRows captureCopy() {
    ownedPages.clear();
    return new PagedRows(pages, pageBytes);
  }

  /** Returns the rows that differ from those of {@code other}, in rising order. */
  int[] findChangedRows(PagedRows other) {
    return IntStream.range(0, Math.max(pages.length, other.pages.length))
        .filter(index -> !Arrays.equals(getPage(index), other.getPage(index)))
        .flatMap(index -> IntStream.range(index << PAGE_SHIFT, (index + 1) << PAGE_SHIFT))
        .filter(row -> !hasEqualRow(other, row))
        .toArray();
  }

  private boolean hasEqualRow(PagedRows other, int row) {
    int index = row >>> PAGE_SHIFT;
    int word = Math.max(getRowLength(getPage(index)), getRowLength(other.getPage(index))) - 1;
    while (word >= 0 && getWord(row, word) == other.getWord(row, word)) {
      word--;
    }
    return word < 0;
  }

  @SuppressWarnings("ReferenceEquality")
  private long estimateUnsharedBytes(PagedRows earlier) {
    if (pages == earlier.pages) {
      return 0;
    }
    long byteCount = (long) pages.length * Integer.BYTES;
    for (int index = 0; index < pages.length; index++) {
      byteCount += pages[index] == earlier.getPage(index) ? 0 : estimatePageBytes(pages[index]);
    }
    return byteCount;
  }

  private long[] getPage(int index) {
    return index < pages.length ? pages[index] : EMPTY_PAGE;
  }

  private long[] getWritablePage(int index, int minRowLength) {
    long[] page = getPage(index);
    int rowLength = getRowLength(page);
    if (ownedPages.get(index) && rowLength >= minRowLength) {
      return page;
    }
    if (ownedPages.isEmpty() || index >= pages.length) {
      int pageCount = pages.length;
      pages = Arrays.copyOf(pages, index < pageCount ? pageCount : index + 1 + index / 8);
      Arrays.fill(pages, pageCount, pages.length, EMPTY_PAGE);
    }
    long[] copy = new long[Math.max(rowLength, minRowLength) << PAGE_SHIFT];
    for (int row = 0; row < ROWS_PER_PAGE; row++) {
      System.arraycopy(page, getOffset(page, row), copy, getOffset(copy, row), rowLength);
    }
    pageBytes += estimatePageBytes(copy) - estimatePageBytes(page);
    pages[index] = copy;
    ownedPages.set(index);
    return copy;
  }

  private static long estimatePageBytes(long[] page) {
    return page.length == 0 ? 0 : ARRAY_HEADER_BYTES + (long) page.length * Long.BYTES;
  }

  private static int getRowLength(long[] page) {
    return page.length >>> PAGE_SHIFT;
  }

  private static int getOffset(long[] page, int row) {
    return (row & (ROWS_PER_PAGE - 1)) * getRowLength(page);
  }
}
