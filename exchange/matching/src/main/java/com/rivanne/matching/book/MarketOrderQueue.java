package com.rivanne.matching.book;

import static com.rivanne.matching.book.OrderStore.NONE;

/** The market orders of one side of a book in an auction, in time priority. Not thread-safe. */
final class MarketOrderQueue {
  private int head = NONE;
  private int tail = NONE;
  private long quantity;

  int getHead() {
    return head;
  }

  int getTail() {
    return tail;
  }

  long getQuantity() {
    return quantity;
  }

  void subtractQuantity(long reduction) {
    quantity -= reduction;
  }

  /** Call after {@code order} has been linked behind the tail. */
  void appendOrder(int order, long remainingQuantity) {
    head = head == NONE ? order : head;
    tail = order;
    quantity += remainingQuantity;
  }

  /** Call after the order between {@code previous} and {@code next} has been unlinked. */
  void removeOrder(int previous, int next, long remainingQuantity) {
    head = previous == NONE ? next : head;
    tail = next == NONE ? previous : tail;
    quantity -= remainingQuantity;
  }

  void remapHandles(int[] newHandles) {
    head = newHandles[head];
    tail = newHandles[tail];
  }
}
