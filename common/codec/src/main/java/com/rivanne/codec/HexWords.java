package com.rivanne.codec;

/**
 * Converts between 32 bits and their eight hexadecimal digits in a little-endian word. The JDK's
 * conversions branch on each digit, which the CPU cannot predict.
 */
public final class HexWords {
  private static final long ONE_IN_EACH_BYTE = 0x0101_0101_0101_0101L;

  private HexWords() {}

  /** Formats the low half of {@code value}. {@code firstLetter} is 'a' or 'A'. */
  public static long formatWord(long value, char firstLetter) {
    long digits = value & 0xFFFF_FFFFL;
    digits = (digits | (digits << 16)) & 0x0000_FFFF_0000_FFFFL;
    digits = (digits | (digits << 8)) & 0x00FF_00FF_00FF_00FFL;
    digits = (digits | (digits << 4)) & (0xF * ONE_IN_EACH_BYTE);
    long letterFlags = ((digits + 6 * ONE_IN_EACH_BYTE) >>> 4) & ONE_IN_EACH_BYTE;
    return Long.reverseBytes(
        digits + '0' * ONE_IN_EACH_BYTE + (firstLetter - '9' - 1) * letterFlags);
  }

  /** The inverse of {@link #formatWord}. Returns some 32 bits for any other {@code characters}. */
  public static long parseWord(long characters) {
    long letterFlags = (characters >>> 6) & ONE_IN_EACH_BYTE;
    long digits = Long.reverseBytes((characters & (0xF * ONE_IN_EACH_BYTE)) + 9 * letterFlags);
    digits = (digits | (digits >>> 4)) & 0x00FF_00FF_00FF_00FFL;
    digits = (digits | (digits >>> 8)) & 0x0000_FFFF_0000_FFFFL;
    return (digits | (digits >>> 16)) & 0xFFFF_FFFFL;
  }
}
