package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.HexWords;
import com.rivanne.protocol.ClientOrderId;

/**
 * Stores a client order ID of 32 hexadecimal digits in 16 bytes. Its <em>form</em> tells the case
 * of its letters, and whether it has the four hyphens of a UUID. Reusable and not thread-safe.
 */
final class UuidCodec {
  static final int BYTE_COUNT = 16;
  static final int FORM_COUNT = 4;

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

  private final long[] text = new long[ClientOrderId.TEXT_WORD_COUNT];

  /**
   * Writes {@code firstHeader} plus the form of {@code id}, and then its bytes. Returns false, and
   * writes nothing, if it has no form.
   */
  boolean tryWriteId(ClientOrderId id, int firstHeader, ByteWriter target) {
    int length = id.getTextLength();
    if (length != PLAIN_LENGTH && length != HYPHENATED_LENGTH) {
      return false;
    }
    long first = id.getTextWord(0);
    long second = id.getTextWord(1);
    long third = id.getTextWord(2);
    long fourth = id.getTextWord(3);
    int form = 0;
    if (length == HYPHENATED_LENGTH) {
      form = HYPHENS;
      second = ((second >>> 8) & LOW_HALF) | (second >>> 48 << 32) | (third << 48);
      third = ((third >>> 24) & LOW_HALF) | (fourth << 32);
      fourth = (fourth >>> 32) | (id.getTextWord(4) << 32);
    }
    if ((flagUpperCase(first)
            | flagUpperCase(second)
            | flagUpperCase(third)
            | flagUpperCase(fourth))
        != 0) {
      form |= UPPER_CASE;
    }
    long high = (HexWords.parseWord(first) << 32) | HexWords.parseWord(second);
    long low = (HexWords.parseWord(third) << 32) | HexWords.parseWord(fourth);
    formatText(form, high, low);
    if (id.compareTextWords(text, 0) != 0) {
      return false;
    }
    target.writeByte(firstHeader + form);
    target.writeLong(high);
    target.writeLong(low);
    return true;
  }

  /** Reads the bytes that follow the header of {@code form} into {@code id}. */
  void readId(int form, ByteReader source, ClientOrderId id) {
    formatText(form, source.readLong(), source.readLong());
    id.setTextWords(text, 0);
  }

  private void formatText(int form, long high, long low) {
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
