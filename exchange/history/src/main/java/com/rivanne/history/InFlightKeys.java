package com.rivanne.history;

/**
 * The hashes of the keys that a leader's unapplied requests may use. Keys are numbered as they are
 * added and released in that order, at no cost for each. Not thread-safe.
 *
 * <p>This is a linear-probing table in which a newer key takes the slot of an older one and pushes
 * it on. So a probe meets only newer keys before its own, and can end at the first released one.
 */
final class InFlightKeys {
  static final long NOT_IN_FLIGHT = -1;

  private static final int HASH = 0;
  private static final int NUMBER = 1;
  private static final int SLOT_WORDS = 2;
  private static final int MIN_SLOT_COUNT = 1024;
  // Few probes then have a second step, whose branch would be mispredicted.
  private static final int MIN_SLOTS_PER_KEY = 4;
  private static final int MAX_SLOTS_PER_KEY = 256;

  // A slot is addressed by its first word. Keys are numbered from 1.
  private long[] slots = new long[MIN_SLOT_COUNT * SLOT_WORDS];
  private long addedCount;
  private long releasedCount;

  long getAddedCount() {
    return addedCount;
  }

  /** Returns the number of keys added after the last with {@code hash}, or NOT_IN_FLIGHT. */
  long getAge(long hash) {
    for (int slot = getHomeSlot(hash); isLive(slot); slot = getNextSlot(slot)) {
      if (slots[slot + HASH] == hash) {
        return addedCount - slots[slot + NUMBER];
      }
    }
    return NOT_IN_FLIGHT;
  }

  void addKey(long hash) {
    if ((addedCount - releasedCount) * MIN_SLOTS_PER_KEY * SLOT_WORDS >= slots.length) {
      resizeTable(2 * slots.length);
    }
    insertKey(hash, ++addedCount);
  }

  /** Releases the first {@code count} keys that were ever added. */
  void releaseKeys(long count) {
    // Before the release, since the table is nearly empty after it at any load.
    boolean sparse = (addedCount - releasedCount) * MAX_SLOTS_PER_KEY * SLOT_WORDS < slots.length;
    releasedCount = count;
    if (sparse && slots.length > MIN_SLOT_COUNT * SLOT_WORDS) {
      resizeTable(slots.length / 2);
    }
  }

  private void insertKey(long hash, long number) {
    long carriedHash = hash;
    long carriedNumber = number;
    int slot = getHomeSlot(hash);
    // Replacing an equal hash keeps the repeats of one key from forming a long chain.
    for (; isLive(slot) && slots[slot + HASH] != carriedHash; slot = getNextSlot(slot)) {
      long slotHash = slots[slot + HASH];
      long slotNumber = slots[slot + NUMBER];
      if (slotNumber < carriedNumber) {
        slots[slot + HASH] = carriedHash;
        slots[slot + NUMBER] = carriedNumber;
        carriedHash = slotHash;
        carriedNumber = slotNumber;
      }
    }
    slots[slot + HASH] = carriedHash;
    slots[slot + NUMBER] = Math.max(carriedNumber, slots[slot + NUMBER]);
  }

  private void resizeTable(int wordCount) {
    long[] oldSlots = slots;
    slots = new long[wordCount];
    for (int slot = 0; slot < oldSlots.length; slot += SLOT_WORDS) {
      if (oldSlots[slot + NUMBER] > releasedCount) {
        insertKey(oldSlots[slot + HASH], oldSlots[slot + NUMBER]);
      }
    }
  }

  private boolean isLive(int slot) {
    return slots[slot + NUMBER] > releasedCount;
  }

  private int getHomeSlot(long hash) {
    return (int) hash & (slots.length - SLOT_WORDS);
  }

  private int getNextSlot(int slot) {
    return (slot + SLOT_WORDS) & (slots.length - 1);
  }
}
