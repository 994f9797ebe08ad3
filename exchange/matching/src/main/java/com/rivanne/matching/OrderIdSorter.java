package com.rivanne.matching;

import java.util.Arrays;

/**
 * Sorts order handles by their non-negative order IDs, in steps of bounded work. It is a radix sort
 * from the lowest digit, which skips the bits that all IDs share. Not thread-safe.
 */
final class OrderIdSorter {
  private static final int DIGIT_BITS = 8;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
  private static final int ORDERS_PER_STEP = 1024;

  private long[] orderIds = {};
  private int[] handles = {};
  private int size;
  // The bits in which the IDs differ, and by which they are not sorted yet.
  private long unsortedBits;

  // A pass first counts the orders of each digit, and then moves them to the spare arrays.
  private long[] spareOrderIds = {};
  private int[] spareHandles = {};
  private int[] offsetsByDigit = {};
  private int countedCount;
  private int movedCount;

  int getSize() {
    return size;
  }

  /** Returns a handle by its position in the order of IDs, once {@link #isSorted} is true. */
  int getHandle(int position) {
    return handles[position];
  }

  /** Must not be called after {@link #sortNextOrders}. */
  void addOrder(long orderId, int handle) {
    if (size == orderIds.length) {
      orderIds = Arrays.copyOf(orderIds, 2 * size + 8);
      handles = Arrays.copyOf(handles, orderIds.length);
    }
    orderIds[size] = orderId;
    handles[size++] = handle;
    unsortedBits |= orderId ^ orderIds[0];
  }

  boolean isSorted() {
    return unsortedBits == 0;
  }

  /** Does one step of sorting, and returns the number of array elements that it visited. */
  int sortNextOrders() {
    if (spareOrderIds.length == 0) {
      spareOrderIds = new long[size];
      spareHandles = new int[size];
      offsetsByDigit = new int[DIGIT_MASK + 1];
      return size;
    }
    int shift = Long.numberOfTrailingZeros(unsortedBits);
    return countedCount < size ? countDigits(shift) : moveOrders(shift);
  }

  private int countDigits(int shift) {
    int orderCount = Math.min(ORDERS_PER_STEP, size - countedCount);
    for (int index = countedCount; index < countedCount + orderCount; index++) {
      offsetsByDigit[(int) (orderIds[index] >>> shift) & DIGIT_MASK]++;
    }
    countedCount += orderCount;
    if (countedCount < size) {
      return orderCount;
    }
    int offset = 0;
    for (int digit = 0; digit <= DIGIT_MASK; digit++) {
      int digitCount = offsetsByDigit[digit];
      offsetsByDigit[digit] = offset;
      offset += digitCount;
    }
    return orderCount + offsetsByDigit.length;
  }

  private int moveOrders(int shift) {
    int orderCount = Math.min(ORDERS_PER_STEP, size - movedCount);
    for (int index = movedCount; index < movedCount + orderCount; index++) {
      int target = offsetsByDigit[(int) (orderIds[index] >>> shift) & DIGIT_MASK]++;
      spareOrderIds[target] = orderIds[index];
      spareHandles[target] = handles[index];
    }
    movedCount += orderCount;
    if (movedCount == size) {
      finishPass(shift);
    }
    return orderCount;
  }

  private void finishPass(int shift) {
    long[] movedOrderIds = spareOrderIds;
    spareOrderIds = orderIds;
    orderIds = movedOrderIds;
    int[] movedHandles = spareHandles;
    spareHandles = handles;
    handles = movedHandles;
    Arrays.fill(offsetsByDigit, 0);
    countedCount = 0;
    movedCount = 0;
    unsortedBits &= ~((long) DIGIT_MASK << shift);
  }
}
