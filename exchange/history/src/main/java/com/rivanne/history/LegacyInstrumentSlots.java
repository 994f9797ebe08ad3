package com.rivanne.history;

import java.util.Arrays;
import java.util.Objects;

/**
 * The instruments of one block in order of first use, each with the values that its next event is
 * encoded against. The accessors apply to the slot that was last selected or added.
 */
final class LegacyInstrumentSlots {
  private static final int INSTRUMENT_ID = 0;
  private static final int LAST_PRICE = 1;
  private static final int LAST_FILL_SEQUENCE = 2;
  // One word for each side.
  private static final int LAST_PASSIVE = 3;
  private static final int SLOT_WORDS = 5;

  private long[] words = new long[SLOT_WORDS];
  private int usedCount;
  private int selectedOffset;

  int getUsedCount() {
    return usedCount;
  }

  void selectSlot(int index) {
    selectedOffset = Objects.checkIndex(index, usedCount) * SLOT_WORDS;
  }

  void addSlot(int instrumentId) {
    selectedOffset = usedCount++ * SLOT_WORDS;
    if (selectedOffset == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    words[selectedOffset + INSTRUMENT_ID] = instrumentId;
    setLastPrice(0);
    setLastFillSequence(0);
    Arrays.fill(
        words, selectedOffset + LAST_PASSIVE, selectedOffset + SLOT_WORDS, LegacyKnownOrders.NONE);
  }

  void clear() {
    usedCount = 0;
  }

  int getInstrumentId() {
    return (int) words[selectedOffset + INSTRUMENT_ID];
  }

  long getLastPrice() {
    return words[selectedOffset + LAST_PRICE];
  }

  void setLastPrice(long price) {
    words[selectedOffset + LAST_PRICE] = price;
  }

  long getLastFillSequence() {
    return words[selectedOffset + LAST_FILL_SEQUENCE];
  }

  /** Returns the {@link LegacyKnownOrders} index of the side's last passive order. */
  int getLastPassive(int sideCode) {
    return (int) words[selectedOffset + LAST_PASSIVE + sideCode];
  }

  void setLastFill(long fillSequence, long price, int passiveSideCode, int passiveOrder) {
    setLastFillSequence(fillSequence);
    setLastPrice(price);
    words[selectedOffset + LAST_PASSIVE + passiveSideCode] = passiveOrder;
  }

  void setLastFillSequence(long fillSequence) {
    words[selectedOffset + LAST_FILL_SEQUENCE] = fillSequence;
  }
}
