package com.rivanne.history;

import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * Maps the hash of each key that a leader's latest requests may use to two request numbers: its
 * last <i>user</i>, and its last <i>carrier</i>, which had it as its own. Requests are numbered
 * from 1 and released in that order, at no cost for each. Not thread-safe.
 *
 * <p>This is a linear-probing table in which a newer key takes the slot of an older one and pushes
 * it on. So a probe meets only newer keys before its own, and can end at the first released one.
 */
final class InFlightKeys {
  static final long NO_REQUEST = 0;

  // The 40-bit hash, and below it the distance from the carrier to the user.
  private static final int KEY = 0;
  private static final int USER = 1;
  private static final int SLOT_WORDS = 2;
  private static final int DISTANCE_BITS = 24;
  private static final long NO_CARRIER = (1L << DISTANCE_BITS) - 1;
  private static final int NO_SLOT = -1;
  private static final int MIN_SLOT_COUNT = 1024;
  // Few probes then have a second step, whose branch would be mispredicted.
  private static final int MIN_SLOTS_PER_REQUEST = 4;
  private static final int MAX_SLOTS_PER_REQUEST = 16;
  // A table that shrinks keeps its array for the next backlog, unless that is so much larger.
  private static final int MAX_ARRAY_FACTOR = 32;

  // A slot is addressed by its first word.
  private long[] slots = new long[MIN_SLOT_COUNT * SLOT_WORDS];
  // The words of the array that are in use. The others are 0.
  private int wordCount = slots.length;
  private final PeakCount peakRequestCount = new PeakCount();
  private long releasedCount;

  // Only written, so that the compiler cannot remove the loads of preloadHashes.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  long getReleasedCount() {
    return releasedCount;
  }

  /** Reads the slots of the first {@code hashCount} hashes into the CPU cache. */
  void preloadHashes(long[] hashes, int hashCount) {
    long sum = 0;
    for (int index = 0; index < hashCount; index++) {
      sum += slots[getHomeSlot(hashes[index]) + USER];
    }
    loadSink = sum;
  }

  /** Returns the request that is most likely the last user of {@code hash}, without a branch. */
  long guessUser(long hash) {
    return slots[getHomeSlot(hash) + USER];
  }

  /** Returns the last user of {@code hash}, or NO_REQUEST if all are released. */
  long getUser(long hash) {
    int slot = findSlot(hash);
    return slot == NO_SLOT ? NO_REQUEST : slots[slot + USER];
  }

  /** Returns the last carrier of {@code hash}, or NO_REQUEST if none is known. */
  long getCarrier(long hash) {
    int slot = findSlot(hash);
    long distance = slot == NO_SLOT ? NO_CARRIER : slots[slot + KEY] & NO_CARRIER;
    return distance == NO_CARRIER ? NO_REQUEST : slots[slot + USER] - distance;
  }

  /** Adds one of the at most two keys of {@code user}, which is the latest request. */
  void addKey(long hash, long user, long carrier) {
    if ((user - releasedCount) * MIN_SLOTS_PER_REQUEST * SLOT_WORDS > wordCount) {
      resizeTable(2 * wordCount);
    }
    long distance = carrier == NO_REQUEST ? NO_CARRIER : Math.min(user - carrier, NO_CARRIER);
    insertKey((hash << DISTANCE_BITS) | distance, user);
  }

  /** Releases the first {@code count} of {@code addedCount} requests, unless more are released. */
  void releaseRequests(long count, long addedCount) {
    // Before the release, since the table is nearly empty after it at any load.
    long peak = peakRequestCount.addSample(addedCount - releasedCount);
    releasedCount = Math.max(releasedCount, count);
    if (peak * MAX_SLOTS_PER_REQUEST * SLOT_WORDS < wordCount
        && wordCount > MIN_SLOT_COUNT * SLOT_WORDS) {
      resizeTable(wordCount / 2);
    }
  }

  /** Releases all {@code addedCount} requests, and frees the array of a backlog. */
  void releaseAll(long addedCount) {
    releasedCount = addedCount;
    if (slots.length > MIN_SLOT_COUNT * SLOT_WORDS) {
      slots = new long[MIN_SLOT_COUNT * SLOT_WORDS];
      wordCount = slots.length;
    }
  }

  long estimateHeapBytes() {
    return (long) slots.length * Long.BYTES;
  }

  private int findSlot(long hash) {
    for (int slot = getHomeSlot(hash); isLive(slot); slot = getNextSlot(slot)) {
      if (slots[slot + KEY] >>> DISTANCE_BITS == hash) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  private void insertKey(long key, long user) {
    long movingKey = key;
    long movingUser = user;
    for (int slot = getHomeSlot(key >>> DISTANCE_BITS); ; slot = getNextSlot(slot)) {
      long slotKey = slots[slot + KEY];
      long slotUser = slots[slot + USER];
      // Dropping an equal hash keeps the repeats of one key from forming a long chain.
      boolean isLastStep =
          slotUser <= releasedCount || (slotKey ^ movingKey) >>> DISTANCE_BITS == 0;
      if (slotUser < movingUser) {
        slots[slot + KEY] = movingKey;
        slots[slot + USER] = movingUser;
        movingKey = slotKey;
        movingUser = slotUser;
      }
      if (isLastStep) {
        return;
      }
    }
  }

  private void resizeTable(int newWordCount) {
    LongArrayList liveWords = new LongArrayList();
    for (int slot = 0; slot < wordCount; slot += SLOT_WORDS) {
      if (isLive(slot)) {
        liveWords.addLong(slots[slot + KEY]);
        liveWords.addLong(slots[slot + USER]);
      }
    }
    if (newWordCount > slots.length || newWordCount < slots.length / MAX_ARRAY_FACTOR) {
      slots = new long[newWordCount];
    } else {
      Arrays.fill(slots, 0, wordCount, 0);
    }
    wordCount = newWordCount;
    for (int slot = 0; slot < liveWords.size(); slot += SLOT_WORDS) {
      insertKey(liveWords.getLong(slot + KEY), liveWords.getLong(slot + USER));
    }
  }

  private boolean isLive(int slot) {
    return slots[slot + USER] > releasedCount;
  }

  private int getHomeSlot(long hash) {
    return (int) hash & (wordCount - SLOT_WORDS);
  }

  private int getNextSlot(int slot) {
    return (slot + SLOT_WORDS) & (wordCount - 1);
  }
}
