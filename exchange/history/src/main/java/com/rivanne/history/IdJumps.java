package com.rivanne.history;

/**
 * Recognizes an ID that is so far from an earlier one that it must follow another scheme, such as a
 * random ID after a counter. Index files depend on these rules. Cluster version 5.
 */
final class IdJumps {
  /** No smaller difference of two numbers is a jump. */
  static final long MAX_NUMBER_STEP = 1L << 48;

  // Lets nanosecond timestamps pause for three years.
  private static final int MAX_GROWTH_DIVISOR = 16;
  private static final int MAX_LENGTH_STEP = 7;
  // In a shorter text, a counter can reach the first character.
  private static final int MIN_PREFIXED_LENGTH = 16;

  private IdJumps() {}

  /** Takes two numbers, or two words with the {@linkplain KeyRecords#getSortKey keys} of texts. */
  static boolean isJump(long earlier, long later) {
    if (later > 0) {
      return later - earlier > Math.max(MAX_NUMBER_STEP, earlier / MAX_GROWTH_DIVISOR);
    }
    int length = KeyRecords.getLength(later);
    return length - KeyRecords.getLength(earlier) > MAX_LENGTH_STEP
        || (length >= MIN_PREFIXED_LENGTH
            && KeyRecords.getFirstCharacter(later) != KeyRecords.getFirstCharacter(earlier));
  }
}
