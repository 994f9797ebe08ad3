package com.rivanne.protocol;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable holder of a client order ID: 1 to 40 printable ASCII characters, or empty for "none".
 * Not thread-safe.
 *
 * <p>Each ID has one representation. Text that spells a positive long without leading zeros is
 * always held as that number, so {@code "7"} equals 7 and differs from {@code "007"}. IDs are
 * ordered by length and then by bytes, which for two numbers is numeric order.
 */
public final class ClientOrderId implements Comparable<ClientOrderId> {
  public static final int MAX_LENGTH = 40;

  private static final int MAX_NUMBER_DIGITS = 19;
  private static final byte[] NO_TEXT = {};

  // At most one of number and textLength is positive.
  private long number;
  private int textLength;
  private byte[] text = NO_TEXT;

  /** Creates an empty ID. */
  public ClientOrderId() {}

  public static ClientOrderId of(long number) {
    return new ClientOrderId().setNumber(number);
  }

  /** Parses {@code value}, or throws IllegalArgumentException if it is not a valid ID. */
  public static ClientOrderId of(CharSequence value) {
    return new ClientOrderId().setText(value);
  }

  public static boolean isValid(CharSequence value) {
    boolean valid = value.length() >= 1 && value.length() <= MAX_LENGTH;
    for (int index = 0; valid && index < value.length(); index++) {
      valid = isPrintable(value.charAt(index));
    }
    return valid;
  }

  /** Throws IllegalArgumentException unless {@code value} is a valid ID. */
  public static void checkValid(CharSequence value) {
    if (!isValid(value)) {
      throw new IllegalArgumentException(
          "client order ID '"
              + value
              + "' is not 1 to "
              + MAX_LENGTH
              + " printable ASCII characters");
    }
  }

  /** Returns {@link #getHash()} of the ID that spells {@code number}. */
  public static long hashNumber(long number) {
    // The SplitMix64 finalizer, a bijection.
    long hash = (number ^ (number >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }

  public boolean isEmpty() {
    return number == 0 && textLength == 0;
  }

  public boolean isNumber() {
    return number != 0;
  }

  /** Returns the positive number that the ID spells, or 0 if it is text or empty. */
  public long getNumber() {
    return number;
  }

  /** Returns the length of a text ID, or 0 if the ID is a number or empty. */
  public int getTextLength() {
    return textLength;
  }

  /**
   * Returns the array whose first {@link #getTextLength()} bytes are the text. Do not modify it.
   */
  public byte[] getTextBytes() {
    return text;
  }

  public ClientOrderId clear() {
    number = 0;
    textLength = 0;
    return this;
  }

  public ClientOrderId setNumber(long value) {
    if (value <= 0) {
      throw new IllegalArgumentException("numeric client order ID " + value + " is not positive");
    }
    number = value;
    textLength = 0;
    return this;
  }

  /** Parses {@code value}, or throws IllegalArgumentException if it is not a valid ID. */
  public ClientOrderId setText(CharSequence value) {
    checkValid(value);
    prepareText(value.length());
    for (int index = 0; index < textLength; index++) {
      text[index] = (byte) value.charAt(index);
    }
    return normalizeText();
  }

  /** Parses untrusted bytes, or throws MalformedDataException if they are not a valid ID. */
  public ClientOrderId setText(byte[] source, int offset, int length) {
    if (length < 1 || length > MAX_LENGTH) {
      throw new MalformedDataException(
          "client order ID length " + length + " is outside 1.." + MAX_LENGTH);
    }
    for (int index = offset; index < offset + length; index++) {
      if (!isPrintable(source[index])) {
        throw new MalformedDataException(
            "client order ID has the unprintable byte " + (source[index] & 0xFF));
      }
    }
    prepareText(length);
    System.arraycopy(source, offset, text, 0, length);
    return normalizeText();
  }

  public ClientOrderId copyFrom(ClientOrderId source) {
    if (source.textLength > 0) {
      prepareText(source.textLength);
      System.arraycopy(source.text, 0, text, 0, source.textLength);
    }
    number = source.number;
    textLength = source.textLength;
    return this;
  }

  /** Writes the varint {@code number * 2}, or the varint {@code length * 2 + 1} and the text. */
  public void writeTo(ByteWriter writer) {
    if (textLength == 0) {
      writer.writeVarLong(number << 1);
    } else {
      writer.writeByte((textLength << 1) | 1);
      writer.writeBytes(text, 0, textLength);
    }
  }

  /** Reads the output of {@link #writeTo}, which may be an empty ID. */
  public ClientOrderId readFrom(ByteReader reader) {
    long header = reader.readVarLong();
    if ((header & 1) == 0) {
      number = header >>> 1;
      textLength = 0;
      return this;
    }
    int length = (int) Math.min(header >>> 1, Integer.MAX_VALUE);
    return setText(reader.getArray(), reader.skipBytes(length), length);
  }

  /** Returns a well-mixed hash. Files on disk depend on it, so it must never change. */
  public long getHash() {
    if (textLength == 0) {
      return hashNumber(number);
    }
    long hash = textLength * 0x9E3779B97F4A7C15L;
    for (int start = 0; start < textLength; start += Long.BYTES) {
      long word = 0;
      for (int index = Math.min(start + Long.BYTES, textLength) - 1; index >= start; index--) {
        word = (word << Byte.SIZE) | text[index];
      }
      hash = hashNumber(hash ^ word);
    }
    return hash;
  }

  @Override
  public int compareTo(ClientOrderId other) {
    if (textLength == 0) {
      return other.textLength == 0
          ? Long.compare(number, other.number)
          : -other.compareText(number);
    }
    if (other.textLength == 0) {
      return compareText(other.number);
    }
    if (textLength != other.textLength) {
      return Integer.compare(textLength, other.textLength);
    }
    return Arrays.compare(text, 0, textLength, other.text, 0, textLength);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof ClientOrderId other
        && number == other.number
        && textLength == other.textLength
        && (textLength == 0 || Arrays.equals(text, 0, textLength, other.text, 0, textLength));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(getHash());
  }

  @Override
  public String toString() {
    return isNumber()
        ? Long.toString(number)
        : new String(text, 0, textLength, StandardCharsets.US_ASCII);
  }

  private static boolean isPrintable(int character) {
    return character >= ' ' && character <= '~';
  }

  private void prepareText(int length) {
    if (text.length == 0) {
      text = new byte[MAX_LENGTH];
    }
    number = 0;
    textLength = length;
  }

  /** Replaces text that spells a positive long by that number. */
  private ClientOrderId normalizeText() {
    if (textLength > MAX_NUMBER_DIGITS || text[0] == '0') {
      return this;
    }
    long value = 0;
    for (int index = 0; index < textLength; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9) {
        return this;
      }
      value = value * 10 + digit;
    }
    // 19 digits stay below 2^64, so an overflow always shows as a negative value.
    return value > 0 ? setNumber(value) : this;
  }

  /** Compares this text with the decimal digits of {@code otherNumber}; 0 has no digits. */
  private int compareText(long otherNumber) {
    int order = 0;
    int index = textLength;
    long remainingDigits = otherNumber;
    for (; index > 0 && remainingDigits > 0; remainingDigits /= 10) {
      int difference = text[--index] - ('0' + (int) (remainingDigits % 10));
      if (difference != 0) {
        order = difference;
      }
    }
    if (index > 0) {
      return 1;
    }
    return remainingDigits > 0 ? -1 : order;
  }
}
