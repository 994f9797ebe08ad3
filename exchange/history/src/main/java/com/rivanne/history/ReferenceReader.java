package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.history.column.AmountColumn;
import com.rivanne.history.column.WordPacker;
import com.rivanne.history.column.WordReader;
import java.util.Arrays;

/**
 * Iterates over the references of a block that {@link BlockPacker} packed, and tracks the orders
 * that it has stated. An order is identified by the index of its key. Reusable and not thread-safe.
 */
final class ReferenceReader {
  private static final int SEQUENCE = 0;
  private static final int PRICE = 1;
  private static final int REMAINDER = 2;
  private static final int ORDER_WORDS = 3;

  private static final int LAST_RESTATED_PRICE = 0;
  private static final int LAST_FILL_SEQUENCE = 1;
  // For each side, an order's index.
  private static final int LAST_PASSIVE_ORDER = 2;
  private static final int SLOT_WORDS = 4;

  private final HeadReader heads;
  private final WordReader codes = new WordReader();
  private final WordReader links = new WordReader();
  private final WordReader ages = new WordReader();
  private final AmountColumn.Reader restatedTerms = new AmountColumn.Reader();
  private final WordReader filledQuantities = new WordReader();
  private final WordReader firstFillSequences = new WordReader();
  private final SparseColumn fillSequenceSkips = new SparseColumn();
  private final SparseColumn shortfalls = new SparseColumn();
  private final char[] orderByIndex = new char[OrderIndexes.COUNT + 1];
  private long[] orders = {};
  private long[] slots = {};
  private long firstSequence;
  private int orderCount;
  private int referenceCount;
  // Of the last reference.
  private int orderIndex;

  ReferenceReader(HeadReader heads) {
    this.heads = heads;
  }

  /** Consumes the columns of the references, which follow those of the heads. */
  void readColumns(ByteReader block, long blockSequence) {
    heads.keys.readPart(block);
    codes.readColumn(block);
    links.readColumn(block);
    ages.readColumn(block);
    restatedTerms.readColumn(block);
    filledQuantities.readColumn(block);
    firstFillSequences.readColumn(block);
    fillSequenceSkips.readColumn(block);
    shortfalls.readColumn(block);
    if (orders.length < heads.keys.getCount() * ORDER_WORDS) {
      orders = new long[heads.keys.getCount() * ORDER_WORDS];
    }
    if (slots.length < heads.getSlotCount() * SLOT_WORDS) {
      slots = new long[heads.getSlotCount() * SLOT_WORDS];
    }
    Arrays.fill(slots, 0);
    firstSequence = blockSequence;
    orderCount = heads.getHeadCount();
    referenceCount = 0;
  }

  long getSequence(int order) {
    return orders[order * ORDER_WORDS + SEQUENCE];
  }

  long getPrice(int order) {
    return orders[order * ORDER_WORDS + PRICE];
  }

  long getRemainder(int order) {
    return orders[order * ORDER_WORDS + REMAINDER];
  }

  /** States the current head as a new order. */
  void addNewOrder() {
    orderIndex = OrderIndexes.computeOwnIndex(heads.getSequence(), firstSequence);
    addHeadOrder(heads.getSequence(), heads.getQuantity());
  }

  /** States the current head as the order of the last reference. */
  void addHeadOrder(long sequence, long remainder) {
    int head = heads.getHead();
    orderByIndex[orderIndex] = (char) head;
    orders[head * ORDER_WORDS + SEQUENCE] = sequence;
    orders[head * ORDER_WORDS + PRICE] = heads.getPrice();
    orders[head * ORDER_WORDS + REMAINDER] = remainder;
  }

  /** Reads an order that is named without its price and remainder. */
  int readReenteringOrder() {
    int code = readCode();
    return code == BlockPacker.RESTATED ? readRestatedKey() : readLink(code);
  }

  /** Reads the order of a cancellation or a fill. */
  int readRestingOrder(int slotIndex, int sideCode) {
    int slot = slotIndex * SLOT_WORDS;
    int code = readCode();
    if (code == BlockPacker.LAST_PASSIVE) {
      orderIndex = (int) slots[slot + LAST_PASSIVE_ORDER + sideCode];
      return orderByIndex[orderIndex];
    }
    if (code != BlockPacker.RESTATED) {
      return readLink(code);
    }
    int order = readRestatedKey();
    long lastPrice = slots[slot + LAST_RESTATED_PRICE];
    long price =
        (lastPrice == 0 ? heads.getBasePrice(slotIndex) : lastPrice)
            + EventFormat.orientPriceChange(restatedTerms.readPrice(), sideCode);
    slots[slot + LAST_RESTATED_PRICE] = price;
    orders[order * ORDER_WORDS + PRICE] = price;
    orders[order * ORDER_WORDS + REMAINDER] = restatedTerms.getQuantity();
    return order;
  }

  /** Returns the filled quantity of the last reference, which is not a fill. */
  long readFilledQuantity() {
    return filledQuantities.readWord();
  }

  /** Returns the remainder of {@code order}, and sets it to 0. */
  long cancelOrder(int order) {
    long remainder = getRemainder(order);
    orders[order * ORDER_WORDS + REMAINDER] = 0;
    return remainder;
  }

  /** Reads a fill of the current head's order into {@code event}, and returns the passive order. */
  int readFill(int slotIndex, int passiveSideCode, Event event) {
    int slot = slotIndex * SLOT_WORDS;
    long shortfall = shortfalls.readValue(referenceCount);
    long lastFillSequence = slots[slot + LAST_FILL_SEQUENCE];
    event.fillSequence =
        lastFillSequence == 0
            ? firstFillSequences.readWord()
            : lastFillSequence + 1 + fillSequenceSkips.readValue(referenceCount);
    int order = readRestingOrder(slotIndex, passiveSideCode);
    slots[slot + LAST_FILL_SEQUENCE] = event.fillSequence;
    slots[slot + LAST_PASSIVE_ORDER + passiveSideCode] = orderIndex;
    event.addFill(Math.min(event.remainingQuantity, getRemainder(order)) - shortfall);
    event.fillPrice = getPrice(order);
    event.passiveOrderSequence = getSequence(order);
    event.passiveFirm = heads.keys.getFirm(order);
    event.passiveRemainingQuantity = getRemainder(order) - event.fillQuantity;
    orders[order * ORDER_WORDS + REMAINDER] = event.passiveRemainingQuantity;
    orders[heads.getHead() * ORDER_WORDS + REMAINDER] = event.remainingQuantity;
    return order;
  }

  private int readCode() {
    int index = referenceCount++;
    return (int) (codes.getWord(index / BlockPacker.CODES_PER_WORD) >>> (2 * index)) & 0b11;
  }

  private int readLink(int code) {
    orderIndex = (code - BlockPacker.LINKED) * OrderIndexes.OWN_COUNT + (int) links.readWord();
    return orderByIndex[orderIndex];
  }

  private int readRestatedKey() {
    long sequence = firstSequence - WordPacker.decodeSigned(ages.readWord());
    orders[orderCount * ORDER_WORDS + SEQUENCE] = sequence;
    orderIndex = OrderIndexes.computeIndex(sequence, firstSequence, heads.getSequence());
    orderByIndex[orderIndex] = (char) orderCount;
    return orderCount++;
  }

  /** Pairs of a reference's index and a value, which is 0 for all other references. */
  private static final class SparseColumn {
    private final WordReader words = new WordReader();
    private long nextIndex;

    void readColumn(ByteReader block) {
      words.readColumn(block);
      nextIndex = words.readWordOr(-1);
    }

    long readValue(int index) {
      if (index != nextIndex) {
        return 0;
      }
      long value = words.readWord();
      nextIndex = words.readWordOr(-1);
      return value;
    }
  }
}
