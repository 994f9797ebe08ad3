package com.rivanne.load.traffic;

import java.util.Arrays;

/**
 * The records of one event loop's requests, 64 bytes each, in one array. The low bits of a key are
 * its record's slot, so a lookup needs no hashing or probing, and consecutive keys are adjacent in
 * memory. Owned by that loop. See journal/decisions/testing/load-generator.md.
 */
final class RequestTable {
  static final int NO_SLOT = -1;

  /** The position of an unsigned value within a record. The JIT compiler folds these constants. */
  record Field(int word, int shift, int bitCount) {
    /** Returns {@code value}, which must fit this field, at its position in its word. */
    long packValue(long value) {
      return value << shift;
    }

    private long getMask() {
      return -1L >>> (Long.SIZE - bitCount);
    }
  }

  // What a fill needs comes first.
  static final Field KEY = new Field(0, 0, 64);
  static final Field QUANTITY = new Field(1, 0, 32);

  /** Includes fills under the order's earlier IDs. */
  static final Field FILLED_QUANTITY = new Field(1, 32, 32);

  static final Field ORDER_ID = new Field(2, 0, 64);

  /** The key of the replace that names this request. */
  static final Field SUCCESSOR_KEY = new Field(3, 0, 64);

  /** See {@link OpenOrders}. */
  static final Field GENERATION = new Field(4, 0, 32);

  static final Field INSTRUMENT_ID = new Field(4, 32, 16);
  static final Field IS_IMMEDIATE = new Field(4, 48, 1);
  static final Field SHARD = new Field(4, 54, 10);
  static final Field SCHEDULED_NS = new Field(5, 0, 64);
  static final Field ORIGINAL_KEY = new Field(6, 0, 64);
  static final Field PRICE_TICKS = new Field(7, 0, 20);
  static final Field ATTRIBUTES = new Field(7, 20, 7);
  static final Field PHASE_INDEX = new Field(7, 27, 7);
  static final Field REASON_CODE = new Field(7, 34, 7);
  static final Field PENDING_ATTEMPT_COUNT = new Field(7, 41, 23);

  /** How many {@link RequestSample}s hold the request. */
  static final Field SAMPLE_COUNT = new Field(4, 49, 2);

  static final Field HAS_RESULT = new Field(4, 51, 1);
  static final Field WAS_REFUSED = new Field(4, 52, 1);
  static final Field WAS_UNKNOWN = new Field(4, 53, 1);

  private static final int RECORD_WORDS = 8;
  static final int RECORD_BYTES = RECORD_WORDS * Long.BYTES;

  private long[] words;
  private int slotMask;

  // Keeps the JIT compiler from removing the loads of the prefetch methods.
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** {@code capacity} must be a power of two. */
  RequestTable(int capacity) {
    words = new long[Math.multiplyExact(capacity, RECORD_WORDS)];
    slotMask = capacity - 1;
  }

  int getCapacity() {
    return slotMask + 1;
  }

  /** Returns the only slot that can hold {@code key} until the table grows. */
  int getSlot(long key) {
    return (int) key & slotMask;
  }

  long getLong(int slot, Field field) {
    return (words[getOffset(slot) + field.word] >>> field.shift) & field.getMask();
  }

  int getInt(int slot, Field field) {
    return (int) getLong(slot, field);
  }

  boolean isSet(int slot, Field field) {
    return getLong(slot, field) != 0;
  }

  void setValue(int slot, Field field, long value) {
    int index = getOffset(slot) + field.word;
    long mask = field.getMask() << field.shift;
    words[index] = (words[index] & ~mask) | ((value << field.shift) & mask);
  }

  /** The sum must fit the field. */
  void addValue(int slot, Field field, long change) {
    words[getOffset(slot) + field.word] += change << field.shift;
  }

  /**
   * Overwrites the slot of {@code key} with a record, and returns it. {@code state} and {@code
   * terms} are the words of {@link #GENERATION} and {@link #PRICE_TICKS}. Other fields are 0.
   */
  int createRecord(long key, int quantity, long state, long terms, long scheduledNs) {
    int slot = getSlot(key);
    int offset = getOffset(slot);
    long[] target = words;
    target[offset + KEY.word] = key;
    target[offset + PRICE_TICKS.word] = terms;
    target[offset + QUANTITY.word] = quantity;
    target[offset + ORDER_ID.word] = 0;
    target[offset + SUCCESSOR_KEY.word] = 0;
    target[offset + GENERATION.word] = state;
    target[offset + SCHEDULED_NS.word] = scheduledNs;
    target[offset + ORIGINAL_KEY.word] = 0;
    return slot;
  }

  /** Loads a record into the CPU cache. The misses of consecutive calls overlap. */
  void prefetchRecord(int slot) {
    prefetchSink += words[getOffset(slot)] + words[getOffset(slot) + RECORD_WORDS - 1];
  }

  /**
   * Loads the records of the first {@code keyCount} of {@code keys} into the CPU cache, through
   * {@code lastField}. The fewer instructions the loop has, the more of its misses overlap.
   */
  void prefetchRecords(long[] keys, int keyCount, Field lastField) {
    long[] source = words;
    int indexMask = source.length - 1;
    long sum = 0;
    for (int index = 0; index < keyCount; index++) {
      int offset = getOffset((int) keys[index]);
      sum += source[offset & indexMask] + source[(offset + lastField.word) & indexMask];
    }
    prefetchSink = sum;
  }

  /** Like {@link #prefetchRecords}, for the {@link #ORIGINAL_KEY} of each record. */
  void prefetchOriginals(long[] keys, int keyCount) {
    long[] source = words;
    int indexMask = source.length - 1;
    long sum = 0;
    for (int index = 0; index < keyCount; index++) {
      long key = source[(getOffset((int) keys[index]) + ORIGINAL_KEY.word) & indexMask];
      int offset = getOffset((int) key);
      sum += source[offset & indexMask] + source[(offset + GENERATION.word) & indexMask];
    }
    prefetchSink = sum;
  }

  /** Like {@link #prefetchRecords}, for consecutive keys. */
  void prefetchRange(long firstKey, int keyCount) {
    long[] source = words;
    long sum = 0;
    for (int index = 0; index < keyCount; index++) {
      sum += source[(getOffset((int) firstKey + index) + RECORD_WORDS - 1) & (source.length - 1)];
    }
    prefetchSink = sum;
  }

  private static int getOffset(int slot) {
    return slot * RECORD_WORDS;
  }

  /** Doubles the capacity. A record keeps its slot, or moves up by the former capacity. */
  void doubleCapacity() {
    int formerCapacity = getCapacity();
    words = Arrays.copyOf(words, Math.multiplyExact(2, words.length));
    slotMask += formerCapacity;
    for (int slot = 0; slot < formerCapacity; slot++) {
      // The key of an unused slot is 0, which does not name that slot.
      int newSlot = slot + (getInt(slot, KEY) & formerCapacity);
      if (newSlot != slot) {
        System.arraycopy(words, getOffset(slot), words, getOffset(newSlot), RECORD_WORDS);
        Arrays.fill(words, getOffset(slot), getOffset(slot + 1), 0);
      }
    }
  }
}
