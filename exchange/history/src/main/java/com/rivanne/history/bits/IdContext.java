package com.rivanne.history.bits;

import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;

/**
 * What a block's firms and client order IDs are coded against. {@link IdEncoder} and {@link
 * IdDecoder} update their instances alike, and only for used IDs, so that those decode alone.
 *
 * <pre>
 * firm   = 1:1 slot:8 | 0:1 (0:firmWidth newFirmWidth:6)? (firm + 1):firmWidth
 * id     = number | text
 * number = (width - 2):6 bits:width
 * text   = 63:6 (0:1 | 1:1 length:6) (suffixLength:3 | 7:3 suffixLength:6) character:7*
 * </pre>
 *
 * <p>A slot names the firm that a direct-mapped table holds. The bits of a number are those below
 * the top one of 4 plus its zigzag difference from a reference, modulo 2^63. The reference is the
 * slot's number, or else the lesser of the last two, which ignores a single random ID. A text, or
 * an empty ID, omits the length and the prefix that it shares with the last text.
 */
final class IdContext {
  static final int SLOT_WIDTH = 8;
  static final int LENGTH_WIDTH = 6;
  static final int MIN_NUMBER_WIDTH = 2;
  static final int TEXT_MARKER = (1 << LENGTH_WIDTH) - 1;
  static final int SHORT_SUFFIX_WIDTH = 3;
  static final int LONG_SUFFIX_MARKER = (1 << SHORT_SUFFIX_WIDTH) - 1;
  static final int CHARACTER_WIDTH = 7;
  static final long CHARACTER_MASK = 0x7F7F_7F7F_7F7F_7F7FL;

  private static final int HASH_FACTOR = 0x9E37_79B9;

  // For each slot, the firm's code or 0, and its last number.
  private final long[] slots = new long[2 << SLOT_WIDTH];
  private long lastNumber;
  long defaultReference;
  int usedFirmWidth;
  int namedFirmWidth;
  final long[] lastText = new long[ClientOrderId.TEXT_WORD_COUNT];
  int lastTextLength;

  /** Returns a positive number for any int. */
  static long getFirmCode(int firm) {
    return Integer.toUnsignedLong(firm) + 1;
  }

  static int getSlot(int firm) {
    return (firm * HASH_FACTOR) >>> (Integer.SIZE - SLOT_WIDTH);
  }

  void reset() {
    Arrays.fill(slots, 0);
    lastNumber = 0;
    defaultReference = 0;
    usedFirmWidth = 0;
    namedFirmWidth = 0;
    Arrays.fill(lastText, 0);
    lastTextLength = 0;
  }

  long getFirmCodeAt(int slot) {
    return slots[2 * slot];
  }

  long getNumberAt(int slot) {
    return slots[2 * slot + 1];
  }

  /** Returns {@code ifHit} if {@code hitMask} is -1 and {@code ifMiss} if it is 0. */
  static long selectValue(long hitMask, long ifHit, long ifMiss) {
    return ifMiss ^ ((ifHit ^ ifMiss) & hitMask);
  }

  /** Notes a used ID. {@code number} is 0 if it is text or empty. */
  void addUse(int firm, long number) {
    int slot = getSlot(firm);
    slots[2 * slot] = getFirmCode(firm);
    slots[2 * slot + 1] = number;
    if (number != 0) {
      defaultReference = selectValue((number - lastNumber) >> (Long.SIZE - 1), number, lastNumber);
      lastNumber = number;
    }
  }
}
