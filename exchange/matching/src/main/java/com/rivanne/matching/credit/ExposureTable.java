package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;
import static com.rivanne.cluster.credit.ExposureRows.GROSS;
import static com.rivanne.cluster.credit.ExposureRows.NET;
import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * One record for each firm with a credit limit on a shard: its exposures there, and the ceiling to
 * which an order may raise each. A gross exposure that reaches {@code SATURATED} freezes the record
 * for the day, so no sum overflows. Not thread-safe.
 */
public final class ExposureTable {
  // Each of the first three is followed by a word for each exposure. An order reads only two.
  static final int CURRENT = 0;
  static final int CEILING = EXPOSURE_COUNT;
  // What the shard's latest report has told the ledger.
  static final int REPORTED = 2 * EXPOSURE_COUNT;
  // The gross cap, and then that of both net exposures.
  static final int CAP = 3 * EXPOSURE_COUNT;
  private static final int WORD_COUNT = CAP + 2;

  // Pages are few, so that their headers stay in the CPU cache.
  private static final int PAGE_SHIFT = 11;
  private static final int PAGE_WORDS = WORD_COUNT << PAGE_SHIFT;
  private static final long[] NO_PAGE = {};
  private static final int LIMITED_BITS = 0;
  // The firms whose exposures may differ from the reported ones.
  private static final int CHANGED_BITS = 1;

  private long[][] pages = {};
  // Both bitmaps, with a word of each for 64 firms.
  private long[] bitmaps = {};
  private int pageCount;

  // Only written, so that the compiler cannot remove the loads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** Returns whether no firm has a record. */
  public boolean isEmpty() {
    return pageCount == 0;
  }

  /** Accepts any number, also one that is no firm's. */
  public boolean isLimited(int firm) {
    int index = getBitmapIndex(firm, LIMITED_BITS);
    return index < bitmaps.length && ((bitmaps[index] >>> firm) & 1) != 0;
  }

  /** Returns whether an order that adds {@code value} leaves a limited firm within its ceilings. */
  public boolean admitsIncrease(int firm, int side, long value) {
    long[] page = getPage(firm);
    int offset = getOffset(firm);
    long grossRoom = page[offset + CEILING + GROSS] - page[offset + CURRENT + GROSS];
    long netRoom = page[offset + CEILING + NET + side] - page[offset + CURRENT + NET + side];
    return value <= Math.min(grossRoom, netRoom);
  }

  /**
   * Changes the value of the fills and open orders of {@code firm} on one side, if it is limited.
   */
  public void changeCommittedValue(int firm, int side, long change) {
    if (isLimited(firm)) {
      long[] page = getPage(firm);
      int offset = getOffset(firm) + CURRENT;
      if (page[offset + GROSS] < SATURATED) {
        page[offset + GROSS] += change;
        page[offset + NET + side] += change;
      }
      markChanged(firm);
    }
  }

  /** Offsets the other side's net exposure by a change in what a limited firm has traded on one. */
  void changeTradedValue(int firm, int side, long change) {
    // This can overflow only in a frozen record, whose net exposures are not read.
    getPage(firm)[getOffset(firm) + CURRENT + NET + (side ^ 1)] -= change;
    markChanged(firm);
  }

  /** Reads whole records into the CPU cache, and returns the firm that follows them or -1. */
  int preloadRecords(BitSet firms, int firstFirm, int maxCount) {
    long sum = 0;
    int firm = firstFirm;
    for (int count = 0; count < maxCount && firm >= 0; count++) {
      long[] page = getPage(firm);
      int offset = getOffset(firm);
      sum += page[offset] + page[offset + REPORTED] + page[offset + WORD_COUNT - 1];
      firm = firms.nextSetBit(firm + 1);
    }
    loadSink = sum;
    return firm;
  }

  /** Reads the records of the first {@code count} requests into the CPU cache. */
  void preloadRecords(OrderRequest[] requests, int count) {
    if (isEmpty()) {
      return;
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int firm = requests[index].getFirm();
      if (isLimited(firm)) {
        long[] page = getPage(firm);
        sum += page[getOffset(firm)] + page[getOffset(firm) + REPORTED - 1];
      }
    }
    loadSink = sum;
  }

  public long estimateHeapBytes() {
    return (long) pageCount * PAGE_WORDS * Long.BYTES;
  }

  /** Returns an exposure of a firm that has a record, which is at most {@code SATURATED}. */
  long getExposure(int firm, int exposure) {
    long[] page = getPage(firm);
    int offset = getOffset(firm) + CURRENT;
    return page[offset + GROSS] < SATURATED ? page[offset + exposure] : SATURATED;
  }

  long[] getPage(int firm) {
    return pages[firm >>> PAGE_SHIFT];
  }

  static int getOffset(int firm) {
    return (firm & ((1 << PAGE_SHIFT) - 1)) * WORD_COUNT;
  }

  /** Starts or ends the tracking of {@code firm}, and sets its exposures to zero. */
  void setLimited(int firm, boolean limited) {
    createPage(firm);
    int index = getBitmapIndex(firm, LIMITED_BITS);
    bitmaps[index] = limited ? bitmaps[index] | (1L << firm) : bitmaps[index] & ~(1L << firm);
    int offset = getOffset(firm) + CURRENT;
    Arrays.fill(getPage(firm), offset, offset + EXPOSURE_COUNT, 0);
    markChanged(firm);
  }

  void markChanged(int firm) {
    bitmaps[getBitmapIndex(firm, CHANGED_BITS)] |= 1L << firm;
  }

  BitSet listLimitedFirms() {
    return copyBitmap(LIMITED_BITS);
  }

  BitSet takeChangedFirms() {
    BitSet firms = copyBitmap(CHANGED_BITS);
    for (int index = CHANGED_BITS; index < bitmaps.length; index += 2) {
      bitmaps[index] = 0;
    }
    return firms;
  }

  void removeAllRecords() {
    pages = new long[0][];
    bitmaps = new long[0];
    pageCount = 0;
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    ExposureTable copy = new ExposureTable();
    copy.pages = Arrays.stream(pages).map(long[]::clone).toArray(long[][]::new);
    copy.bitmaps = bitmaps.clone();
    return copy::writeTo;
  }

  void restoreState(ByteReader reader) {
    FirmSet limitedFirms = FirmSet.readFrom(reader);
    FirmSet changedFirms = FirmSet.readFrom(reader);
    long[] previous = new long[WORD_COUNT];
    for (int firm : limitedFirms.union(changedFirms).streamFirms().toArray()) {
      setLimited(firm, limitedFirms.contains(firm));
      long[] page = getPage(firm);
      int offset = getOffset(firm);
      for (int word = WORD_COUNT - 1; word >= 0; word--) {
        page[offset + word] =
            predictWord(page, offset, word, previous) + reader.readSignedVarLong();
      }
      System.arraycopy(page, offset, previous, 0, WORD_COUNT);
    }
    takeChangedFirms();
    changedFirms.streamFirms().forEach(this::markChanged);
  }

  private void writeTo(ByteWriter writer) {
    FirmSet limitedFirms = FirmSet.of(listLimitedFirms().stream().toArray());
    FirmSet changedFirms = FirmSet.of(copyBitmap(CHANGED_BITS).stream().toArray());
    limitedFirms.writeTo(writer);
    changedFirms.writeTo(writer);
    long[] previous = new long[WORD_COUNT];
    for (int firm : limitedFirms.union(changedFirms).streamFirms().toArray()) {
      long[] page = getPage(firm);
      int offset = getOffset(firm);
      for (int word = WORD_COUNT - 1; word >= 0; word--) {
        writer.writeSignedVarLong(page[offset + word] - predictWord(page, offset, word, previous));
      }
      System.arraycopy(page, offset, previous, 0, WORD_COUNT);
    }
  }

  /** Returns what a word of an idle firm's record holds, given its later words. */
  private static long predictWord(long[] page, int offset, int word, long[] previousRecord) {
    if (word >= REPORTED) {
      return word >= CAP ? previousRecord[word] : 0;
    }
    int exposure = word % EXPOSURE_COUNT;
    return page[offset + REPORTED + exposure]
        + (word >= CEILING ? page[offset + getCapWord(exposure)] : 0);
  }

  static int getCapWord(int exposure) {
    return CAP + Math.min(exposure, NET);
  }

  private static int getBitmapIndex(int firm, int bitmap) {
    return 2 * (firm >>> 6) + bitmap;
  }

  private BitSet copyBitmap(int bitmap) {
    long[] words = new long[bitmaps.length / 2];
    Arrays.setAll(words, index -> bitmaps[2 * index + bitmap]);
    return BitSet.valueOf(words);
  }

  private void createPage(int firm) {
    int index = firm >>> PAGE_SHIFT;
    if (index >= pages.length) {
      int oldLength = pages.length;
      pages = Arrays.copyOf(pages, index + 1);
      Arrays.fill(pages, oldLength, pages.length, NO_PAGE);
      bitmaps = Arrays.copyOf(bitmaps, getBitmapIndex(pages.length << PAGE_SHIFT, 0));
    }
    if (pages[index].length == 0) {
      pages[index] = new long[PAGE_WORDS];
      pageCount++;
    }
  }
}
