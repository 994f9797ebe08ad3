package com.rivanne.matching.book;

import com.rivanne.codec.BitMixer;
import com.rivanne.protocol.Side;

/**
 * Finds the orders of a firm, instrument and side without a scan of the store: a chained hash table
 * of handles over an append-only list. It is a cache, which affects no result. Not thread-safe.
 *
 * <p>Deleting an order costs nothing, so a chain can hold a handle twice, and handles that are free
 * or reused. Once the list is full, the store drops the index. The appended orders have then paid
 * for the scan that builds the next one, and a shard without mass cancels has none.
 */
public final class FirmOrderIndex {
  private static final int END = 0;
  private static final int MIN_SPARE_ENTRIES = 1024;
  private static final int ORDERS_PER_STEP = 256;

  private final OrderStore orders;
  // Orders created later are appended by offerOrder.
  private final int scanLimit;
  private final int[] firstEntryByBucket;
  // Each has a handle in the low half. The high half is the next entry of its chain or, from
  // linkedCount on, its bucket. Only a mass cancel links entries, so that their cache misses
  // overlap.
  private final long[] entries;
  private int entryCount = END + 1;
  private int linkedCount = END + 1;
  private int scannedCount;
  // The chain that takeNextOrder consumes.
  private long selectedKey;
  private int selectedEntry = END;

  FirmOrderIndex(OrderStore orders) {
    this.orders = orders;
    scanLimit = orders.getHandleLimit();
    entries = new long[orders.getOrderCount() + scanLimit / 2 + MIN_SPARE_ENTRIES];
    firstEntryByBucket = new int[Integer.highestOneBit(entries.length / 2)];
  }

  /** Returns whether every live order is in its chain. */
  public boolean isComplete() {
    return scannedCount == scanLimit && linkedCount == entryCount;
  }

  /** Does one step of completing the index, and returns the number of orders that it visited. */
  public int indexNextOrders() {
    int scanCount = Math.min(ORDERS_PER_STEP, scanLimit - scannedCount);
    for (int order = scannedCount; order < scannedCount + scanCount; order++) {
      if (orders.isLive(order)) {
        appendEntry(order, getKey(order));
      }
    }
    scannedCount += scanCount;
    int linkCount = Math.min(ORDERS_PER_STEP, entryCount - linkedCount);
    for (int entry = linkedCount; entry < linkedCount + linkCount; entry++) {
      linkEntry(entry, (int) entries[entry], (int) (entries[entry] >> Integer.SIZE));
    }
    linkedCount += linkCount;
    return Math.max(scanCount, linkCount);
  }

  /**
   * Starts to take a group of orders out of the complete index. The caller must delete them all.
   */
  public void selectOrders(int firm, int instrumentId, Side side) {
    selectedKey = packKey(firm, instrumentId, side);
    int bucket = getBucket(selectedKey);
    selectedEntry = firstEntryByBucket[bucket];
    firstEntryByBucket[bucket] = END;
  }

  public boolean hasSelectedEntry() {
    return selectedEntry != END;
  }

  /** Consumes one entry. Returns a selected order, possibly again, or {@link OrderStore#NONE}. */
  public int takeNextOrder() {
    int entry = selectedEntry;
    int order = (int) entries[entry];
    selectedEntry = (int) (entries[entry] >> Integer.SIZE);
    if (!orders.isLive(order)) {
      return OrderStore.NONE;
    }
    long key = getKey(order);
    if (key != selectedKey && getBucket(key) == getBucket(selectedKey)) {
      linkEntry(entry, order, getBucket(key));
    }
    return key == selectedKey ? order : OrderStore.NONE;
  }

  /** Adds a new order, or returns false if the index must be dropped. */
  boolean offerOrder(int order, int firm) {
    if (entryCount == entries.length) {
      return false;
    }
    appendEntry(order, packKey(firm, orders.getInstrumentId(order), orders.getSide(order)));
    return true;
  }

  private void appendEntry(int order, long key) {
    entries[entryCount++] = ((long) getBucket(key) << Integer.SIZE) | order;
  }

  private void linkEntry(int entry, int order, int bucket) {
    entries[entry] = ((long) firstEntryByBucket[bucket] << Integer.SIZE) | order;
    firstEntryByBucket[bucket] = entry;
  }

  private int getBucket(long key) {
    return (int) BitMixer.mixBits(key) & (firstEntryByBucket.length - 1);
  }

  private long getKey(int order) {
    return packKey(orders.getFirm(order), orders.getInstrumentId(order), orders.getSide(order));
  }

  private static long packKey(int firm, int instrumentId, Side side) {
    return ((long) firm << Integer.SIZE) | (2L * instrumentId + side.getCode());
  }
}
