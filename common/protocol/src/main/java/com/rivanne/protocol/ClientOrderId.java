package com.rivanne.protocol;

import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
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

  /** The size of a text ID in little-endian words that are padded with zero bytes. */
  public static final int TEXT_WORD_COUNT = MAX_LENGTH / Long.BYTES;

  private static final long ONE_IN_EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final int MAX_NUMBER_DIGITS = 19;
  private static final long[] NO_TEXT = {};

  // At most one of number and textLength is positive.
  private long number;
  private int textLength;
  // Little-endian, and zero after the last character. Words of a byte array would each take a
  // VarHandle, and so many of those exhaust the JIT compiler's inlining budget on the order path.
  private long[] text = NO_TEXT;
  private byte @Nullable [] textBytes;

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
   * Returns an array whose first {@link #getTextLength()} bytes are the text, until the ID changes.
   */
  public byte[] getTextBytes() {
    byte[] bytes = reserveTextBytes();
    copyTextBytes(bytes, 0);
    return bytes;
  }

  /** Stores the text at {@code offset}, padded with zeros to a multiple of 8 bytes. */
  public void copyTextBytes(byte[] target, int offset) {
    for (int word = 0; word * Long.BYTES < textLength; word++) {
      LittleEndian.putLong(target, offset + word * Long.BYTES, text[word]);
    }
  }

  /** Appends the characters of a text ID. */
  public void writeText(ByteWriter writer) {
    writer.ensureWritable(MAX_LENGTH);
    copyTextBytes(writer.getArray(), writer.reserveBytes(textLength));
  }

  /** Returns one character of a text ID. */
  public int getCharacter(int index) {
    return (int) (text[index / Long.BYTES] >>> (index % Long.BYTES * Byte.SIZE)) & 0xFF;
  }

  /** Stores a text ID in {@link #TEXT_WORD_COUNT} elements of {@code target}. */
  public void copyTextWords(long[] target, int offset) {
    for (int word = 0; word < TEXT_WORD_COUNT; word++) {
      target[offset + word] = getTextWord(word);
    }
  }

  /** Loads the output of {@link #copyTextWords}, which is not validated again. */
  public ClientOrderId setTextWords(long[] source, int offset) {
    int paddingLength = 0;
    prepareText(MAX_LENGTH);
    for (int word = 0; word < TEXT_WORD_COUNT; word++) {
      setTextWord(word, source[offset + word]);
      paddingLength += Long.numberOfLeadingZeros(source[offset + word]) >>> 3;
    }
    textLength = MAX_LENGTH - paddingLength;
    return this;
  }

  /** Compares this text ID with the output of {@link #copyTextWords}, in the order of IDs. */
  public int compareTextWords(long[] other, int offset) {
    int lastWord = (textLength - 1) / Long.BYTES;
    if (lastWord + 1 < TEXT_WORD_COUNT && other[offset + lastWord + 1] != 0) {
      return -1;
    }
    int paddingLength = Long.numberOfLeadingZeros(other[offset + lastWord]) / Byte.SIZE;
    int lengthOrder = textLength - ((lastWord + 1) * Long.BYTES - paddingLength);
    if (lengthOrder != 0) {
      return lengthOrder;
    }
    int word = 0;
    while (word < lastWord && getTextWord(word) == other[offset + word]) {
      word++;
    }
    return Long.compareUnsigned(
        Long.reverseBytes(getTextWord(word)), Long.reverseBytes(other[offset + word]));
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
    Arrays.fill(text, 0);
    for (int index = 0; index < textLength; index++) {
      text[index / Long.BYTES] |= (long) value.charAt(index) << (index % Long.BYTES * Byte.SIZE);
    }
    return normalizeText();
  }

  /** Parses untrusted bytes, or throws MalformedDataException if they are not a valid ID. */
  public ClientOrderId setText(byte[] source, int offset, int length) {
    if (length < 1 || length > MAX_LENGTH) {
      throw new MalformedDataException(
          "client order ID length " + length + " is outside 1.." + MAX_LENGTH);
    }
    prepareText(length);
    if (offset > source.length - MAX_LENGTH) {
      byte[] padded = reserveTextBytes();
      System.arraycopy(source, offset, padded, 0, length);
      return loadText(padded, 0, length);
    }
    return loadText(source, offset, length);
  }

  /** Reads {@link #MAX_LENGTH} bytes, and keeps the first {@code length}. */
  private ClientOrderId loadText(byte[] source, int offset, int length) {
    // No branch depends on the length.
    long outOfRange = 0;
    for (int word = 0; word < TEXT_WORD_COUNT; word++) {
      int byteCount = Math.max(0, Math.min(length - word * Long.BYTES, Long.BYTES));
      // A shift by 64 bits takes two steps.
      long mask = ~(-1L << (4 * byteCount) << (4 * byteCount));
      long characters = LittleEndian.getLong(source, offset + word * Long.BYTES) & mask;
      // Sets the top bit of the first byte that is below ' ' or above '~', and of no earlier one.
      outOfRange |=
          ((characters - ' ' * ONE_IN_EACH_BYTE) | (characters + ONE_IN_EACH_BYTE)) & mask;
      setTextWord(word, characters);
    }
    if ((outOfRange & (ONE_IN_EACH_BYTE << 7)) != 0) {
      throw createUnprintableException();
    }
    return normalizeText();
  }

  public ClientOrderId copyFrom(ClientOrderId source) {
    if (source.textLength > 0) {
      prepareText(source.textLength);
      for (int word = 0; word < TEXT_WORD_COUNT; word++) {
        setTextWord(word, source.getTextWord(word));
      }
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
      writeText(writer);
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

  /** Consumes the output of {@link #writeTo} without validating it. */
  public static void skipId(ByteReader reader) {
    long header = reader.readVarLong();
    if ((header & 1) != 0) {
      reader.skipBytes((int) Math.min(header >>> 1, Integer.MAX_VALUE));
    }
  }

  public long getHash() {
    return computeHash(0);
  }

  /** Returns a well-mixed hash. Files on disk depend on it, so it must never change. */
  public long computeHash(long seed) {
    if (textLength == 0) {
      return BitMixer.mixBits(seed + number);
    }
    long hash = seed + textLength * 0x9E3779B97F4A7C15L;
    for (int word = 0; word * Long.BYTES < textLength; word++) {
      hash = BitMixer.mixBits(hash ^ getTextWord(word));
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
    return compareTextWords(other.text, 0);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof ClientOrderId other
        && number == other.number
        && textLength == other.textLength
        && (textLength == 0 || hasSameText(other));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(getHash());
  }

  @Override
  public String toString() {
    return isNumber()
        ? Long.toString(number)
        : new String(getTextBytes(), 0, textLength, StandardCharsets.US_ASCII);
  }

  private static boolean isPrintable(int character) {
    return character >= ' ' && character <= '~';
  }

  private MalformedDataException createUnprintableException() {
    int index = 0;
    while (isPrintable(getCharacter(index))) {
      index++;
    }
    return new MalformedDataException(
        "client order ID has the unprintable byte " + getCharacter(index));
  }

  /** Returns eight little-endian bytes of the text, padded with zeros. */
  public long getTextWord(int word) {
    return text[word];
  }

  private void setTextWord(int word, long characters) {
    text[word] = characters;
  }

  private boolean hasSameText(ClientOrderId other) {
    long difference = 0;
    for (int word = 0; word < TEXT_WORD_COUNT; word++) {
      difference |= text[word] ^ other.text[word];
    }
    return difference == 0;
  }

  private byte[] reserveTextBytes() {
    byte[] bytes = textBytes;
    if (bytes == null) {
      bytes = new byte[MAX_LENGTH];
      textBytes = bytes;
    }
    return bytes;
  }

  private void prepareText(int length) {
    if (text.length == 0) {
      text = new long[TEXT_WORD_COUNT];
    }
    number = 0;
    textLength = length;
  }

  /** Replaces text that spells a positive long by that number. */
  private ClientOrderId normalizeText() {
    if (textLength > MAX_NUMBER_DIGITS || getCharacter(0) == '0') {
      return this;
    }
    long value = 0;
    for (int index = 0; index < textLength; index++) {
      int digit = getCharacter(index) - '0';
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
      int difference = getCharacter(--index) - ('0' + (int) (remainingDigits % 10));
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
