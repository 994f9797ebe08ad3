package com.rivanne.matching.entry;

import com.rivanne.codec.BitMixer;

/**
 * Assigns a leader's aliases in rising order, and finds them by stream ID. Once they are spread
 * over many requests, most belong to streams that have ended, so it forgets them and starts again
 * from 0. Not thread-safe.
 */
final class AliasIndex {
  static final int NO_ALIAS = -1;

  // With this many slots for each alias, nine lookups in ten end at the first slot.
  private static final int SLOTS_PER_ALIAS = 8;

  private static final int MIN_FORGOTTEN_COUNT = 4096;
  // At this many requests for each alias, defining them again adds under 0.2 B to a request.
  private static final int REQUESTS_PER_FORGOTTEN_ALIAS = 256;

  private final StreamAliases aliases;
  private final long hashMultiplier;
  // A linear-probing table of alias + 1.
  private char[] slots = new char[SLOTS_PER_ALIAS];
  private int slotMask = SLOTS_PER_ALIAS - 1;
  private int assignedCount;
  // Since the aliases were last forgotten.
  private long lookupCount;

  AliasIndex(StreamAliases aliases, long hashSeed) {
    this.aliases = aliases;
    hashMultiplier = BitMixer.mixBits(hashSeed) | 1;
  }

  /** Returns the alias that {@code streamId} most likely has, without reading the aliases. */
  int guessAlias(long streamId) {
    return slots[getHomeSlot(streamId)] - 1;
  }

  int findAlias(long streamId) {
    lookupCount++;
    for (int slot = getHomeSlot(streamId); ; slot = getNextSlot(slot)) {
      int alias = slots[slot] - 1;
      if (alias == NO_ALIAS || aliases.getStreamId(alias) == streamId) {
        return alias;
      }
    }
  }

  /** Returns an alias for a stream that has none. The caller must define it at once. */
  int assignAlias(long streamId) {
    if (assignedCount == StreamAliases.MAX_ALIAS_COUNT
        || (assignedCount >= MIN_FORGOTTEN_COUNT
            && lookupCount >= (long) REQUESTS_PER_FORGOTTEN_ALIAS * assignedCount)) {
      slots = new char[SLOTS_PER_ALIAS];
      slotMask = slots.length - 1;
      assignedCount = 0;
      lookupCount = 0;
    } else if (assignedCount * SLOTS_PER_ALIAS == slots.length) {
      slots = new char[2 * slots.length];
      slotMask = slots.length - 1;
      for (int alias = 0; alias < assignedCount; alias++) {
        putAlias(aliases.getStreamId(alias), alias);
      }
    }
    putAlias(streamId, assignedCount);
    return assignedCount++;
  }

  private void putAlias(long streamId, int alias) {
    int slot = getHomeSlot(streamId);
    while (slots[slot] != 0) {
      slot = getNextSlot(slot);
    }
    slots[slot] = (char) (alias + 1);
  }

  private int getHomeSlot(long streamId) {
    // A stream ID is a hash already, which the secret multiplier only makes unpredictable.
    return (int) ((hashMultiplier * streamId) >>> 40) & slotMask;
  }

  private int getNextSlot(int slot) {
    return (slot + 1) & slotMask;
  }
}
