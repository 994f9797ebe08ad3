package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.HexWords;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.ClientOrderId;

/**
 * Stores a client order ID of 32 hexadecimal digits in 128 bits: as 16 bytes, or as 21 characters
 * of six bits and a <em>tag</em>. Its <em>form</em> tells the case of its letters, and whether it
 * has the four hyphens of a UUID. Reusable and not thread-safe.
 */
final class UuidCodec {
  static final int BYTE_COUNT = 16;
  static final int FORM_COUNT = 4;
  static final int NO_FORM = -1;
  static final int CHARACTER_COUNT = 21;

  /** A tag has the form, and the two bits that the characters lack. */
  static final int TAG_COUNT = 4 * FORM_COUNT;

  // The bits of a form.
  private static final int UPPER_CASE = 1;
  private static final int HYPHENS = 2;

  private static final int PLAIN_LENGTH = 32;
  private static final int HYPHENATED_LENGTH = 36;
  private static final long LOW_HALF = 0xFFFF_FFFFL;
  // Characters 8 and 13, and 18 and 23.
  private static final long SECOND_WORD_HYPHENS = 0x0000_2D00_0000_002DL;
  private static final long THIRD_WORD_HYPHENS = 0x2D00_0000_002D_0000L;
  private static final long LETTER_BITS = 0x4040_4040_4040_4040L;
  // The bits in which digits and lower-case letters differ, so that a column of both omits the
  // rest.
  private static final long VARYING_BITS = 0x5F5F_5F5F_5F5F_5F5FL;
  private static final long CONSTANT_BITS = 0x2020_2020_2020_2020L;
  private static final int BITS_PER_WORD = 48;
  private static final int TAG_SHIFT = 62;

  private final long[] text = new long[ClientOrderId.TEXT_WORD_COUNT];
  // Of the last ID that had a form.
  private long high;
  private long low;

  /** Returns the form of a text {@code id}, or {@link #NO_FORM}. */
  int parseId(ClientOrderId id) {
    return parseWords(
        id.getTextLength(),
        id.getTextWord(0),
        id.getTextWord(1),
        id.getTextWord(2),
        id.getTextWord(3),
        id.getTextWord(4));
  }

  /** As {@link #parseId}, for the output of {@link ClientOrderId#copyTextWords}. */
  int parseText(long[] words, int offset, int length) {
    return parseWords(
        length,
        words[offset],
        words[offset + 1],
        words[offset + 2],
        words[offset + 3],
        words[offset + 4]);
  }

  /** Appends the bytes of the ID that has just been parsed. */
  void writeBytes(ByteWriter target) {
    target.writeLong(high);
    target.writeLong(low);
  }

  /** Reads the output of {@link #writeBytes} into {@code id}. */
  void readId(int form, ByteReader source, ClientOrderId id) {
    high = source.readLong();
    low = source.readLong();
    formatText(form);
    id.setTextWords(text, 0);
  }

  /** Appends the characters of the ID that has just been parsed, and returns its tag. */
  int writeCharacters(int form, ByteWriter target) {
    target.ensureWritable(3 * Long.BYTES);
    int offset = target.reserveBytes(CHARACTER_COUNT);
    byte[] bytes = target.getArray();
    long topBits = (high >>> BITS_PER_WORD) | (low >>> BITS_PER_WORD << Short.SIZE);
    LittleEndian.putLong(bytes, offset, spreadBits(high));
    LittleEndian.putLong(bytes, offset + Long.BYTES, spreadBits(low));
    LittleEndian.putLong(bytes, offset + 2 * Long.BYTES, spreadBits(topBits));
    return (int) (low >>> TAG_SHIFT) * FORM_COUNT + form;
  }

  /** Reads the output of {@link #writeCharacters}, which three more bytes must follow. */
  void readCharacters(int tag, byte[] source, int offset, ClientOrderId id) {
    long topBits = gatherBits(source, offset + 2 * Long.BYTES);
    high = gatherBits(source, offset) | (topBits << BITS_PER_WORD);
    low = gatherBits(source, offset + Long.BYTES) | (topBits >>> Short.SIZE << BITS_PER_WORD);
    low = (low & ~(-1L << TAG_SHIFT)) | ((long) (tag / FORM_COUNT) << TAG_SHIFT);
    formatText(tag % FORM_COUNT);
    id.setTextWords(text, 0);
  }

  private static long spreadBits(long bits) {
    return Long.expand(bits, VARYING_BITS) | CONSTANT_BITS;
  }

  private static long gatherBits(byte[] source, int offset) {
    return Long.compress(LittleEndian.getLong(source, offset), VARYING_BITS);
  }

  private int parseWords(int length, long word0, long word1, long word2, long word3, long word4) {
    if (length != PLAIN_LENGTH && length != HYPHENATED_LENGTH) {
      return NO_FORM;
    }
    long second = word1;
    long third = word2;
    long fourth = word3;
    int form = 0;
    if (length == HYPHENATED_LENGTH) {
      form = HYPHENS;
      second = ((word1 >>> 8) & LOW_HALF) | (word1 >>> 48 << 32) | (word2 << 48);
      third = ((word2 >>> 24) & LOW_HALF) | (word3 << 32);
      fourth = (word3 >>> 32) | (word4 << 32);
    }
    if ((flagUpperCase(word0)
            | flagUpperCase(second)
            | flagUpperCase(third)
            | flagUpperCase(fourth))
        != 0) {
      form |= UPPER_CASE;
    }
    high = (HexWords.parseWord(word0) << 32) | HexWords.parseWord(second);
    low = (HexWords.parseWord(third) << 32) | HexWords.parseWord(fourth);
    formatText(form);
    long difference = (text[0] ^ word0) | (text[1] ^ word1) | (text[2] ^ word2);
    return (difference | (text[3] ^ word3) | (text[4] ^ word4)) == 0 ? form : NO_FORM;
  }

  private void formatText(int form) {
    char firstLetter = (form & UPPER_CASE) == 0 ? 'a' : 'A';
    long second = HexWords.formatWord(high, firstLetter);
    long third = HexWords.formatWord(low >>> 32, firstLetter);
    long fourth = HexWords.formatWord(low, firstLetter);
    text[0] = HexWords.formatWord(high >>> 32, firstLetter);
    if ((form & HYPHENS) == 0) {
      text[1] = second;
      text[2] = third;
      text[3] = fourth;
      text[4] = 0;
    } else {
      text[1] = SECOND_WORD_HYPHENS | ((second & LOW_HALF) << 8) | (second >>> 32 << 48);
      text[2] = THIRD_WORD_HYPHENS | (second >>> 48) | ((third & LOW_HALF) << 24);
      text[3] = (third >>> 32) | (fourth << 32);
      text[4] = fourth >>> 32;
    }
  }

  /** Returns a bit for each upper-case letter among eight digits. */
  private static long flagUpperCase(long digits) {
    return digits & ~(digits << 1) & LETTER_BITS;
  }
}
