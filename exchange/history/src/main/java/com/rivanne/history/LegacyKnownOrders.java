package com.rivanne.history;

import java.util.Arrays;

/**
 * The resting orders that a packed block has stated so far, in that order. A later fill, cancel or
 * replace stores only a link to one. The packer and the unpacker update the list alike.
 */
final class LegacyKnownOrders {
  static final int NONE = -1;

  /** The link of an order that is not in the list, whose fields are stored instead. */
  static final int NO_LINK = 0;

  private static final int LAST_PASSIVE_LINK = 1;

  private static final int SEQUENCE = 0;
  private static final int FIRM = 1;
  private static final int ID = 2;
  private static final int PRICE = 3;
  private static final int REMAINDER = 4;
  private static final int ORDER_WORDS = 5;

  private long[] words;
  private int count;

  LegacyKnownOrders(int capacity) {
    words = new long[Math.max(1, capacity) * ORDER_WORDS];
  }

  int getCount() {
    return count;
  }

  void clear() {
    count = 0;
  }

  /** Returns the new order's index. {@code id} is an {@code IdWords} word. */
  int addOrder(long sequence, int firm, long id, long price, long remainder) {
    int offset = count * ORDER_WORDS;
    if (offset == words.length) {
      words = Arrays.copyOf(words, 2 * offset);
    }
    words[offset + SEQUENCE] = sequence;
    words[offset + FIRM] = firm;
    words[offset + ID] = id;
    words[offset + PRICE] = price;
    words[offset + REMAINDER] = remainder;
    return count++;
  }

  /** {@code lastPassive} is the order that the side last traded, which is the likeliest one. */
  int encodeLink(int order, int lastPassive) {
    return order == lastPassive ? LAST_PASSIVE_LINK : LAST_PASSIVE_LINK + count - order;
  }

  int decodeLink(int link, int lastPassive) {
    return link == LAST_PASSIVE_LINK ? lastPassive : LAST_PASSIVE_LINK + count - link;
  }

  long getSequence(int order) {
    return words[order * ORDER_WORDS + SEQUENCE];
  }

  int getFirm(int order) {
    return (int) words[order * ORDER_WORDS + FIRM];
  }

  long getId(int order) {
    return words[order * ORDER_WORDS + ID];
  }

  long getPrice(int order) {
    return words[order * ORDER_WORDS + PRICE];
  }

  long getRemainder(int order) {
    return words[order * ORDER_WORDS + REMAINDER];
  }

  void setRemainder(int order, long remainder) {
    words[order * ORDER_WORDS + REMAINDER] = remainder;
  }
}
