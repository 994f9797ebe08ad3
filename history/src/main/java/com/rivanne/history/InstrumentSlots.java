package com.rivanne.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The instruments of one block in order of first use, each with the values that its next event is
 * encoded against.
 */
final class InstrumentSlots {
  private final List<Slot> slots = new ArrayList<>();
  private int usedCount;

  int getUsedCount() {
    return usedCount;
  }

  Slot getSlot(int index) {
    return slots.get(Objects.checkIndex(index, usedCount));
  }

  Slot addSlot(int instrumentId) {
    if (usedCount == slots.size()) {
      slots.add(new Slot());
    }
    Slot slot = slots.get(usedCount++);
    slot.instrumentId = instrumentId;
    slot.lastPrice = 0;
    slot.lastFillSequence = 0;
    return slot;
  }

  void clear() {
    usedCount = 0;
  }

  static final class Slot {
    int instrumentId;
    long lastPrice;
    long lastFillSequence;
  }
}
