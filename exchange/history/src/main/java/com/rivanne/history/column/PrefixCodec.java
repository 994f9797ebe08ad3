package com.rivanne.history.column;

import static com.rivanne.protocol.ClientOrderId.MAX_LENGTH;
import static com.rivanne.protocol.ClientOrderId.TEXT_WORD_COUNT;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import java.util.stream.IntStream;

/**
 * Encodes a client order ID without the prefix that it shares with a base text. A base is the
 * output of {@link ClientOrderId#copyTextWords}, or all zeros. Reusable and not thread-safe.
 *
 * <pre>
 * id = 0 number:varint | length:u8 characters | (suffixLength + 64):u8 prefixLength:u8 suffix
 *    | (form + 128):u8 bytes, of a {@link UuidCodec} if that is shorter
 * </pre>
 */
public final class PrefixCodec {
  private static final int NUMBER = 0;
  private static final int HAS_PREFIX = 64;
  private static final int UUID = 128;
  // A shorter prefix saves no more than the byte of its length.
  private static final int MIN_PREFIX_LENGTH = 2;
  // At MAX_LENGTH plus a count of bytes, which may be negative or above 8, the mask of those bytes.
  private static final long[] WORD_MASKS =
      IntStream.rangeClosed(-MAX_LENGTH, MAX_LENGTH)
          .mapToLong(count -> count <= 0 ? 0 : -1L >>> Math.max(0, Long.SIZE - count * Byte.SIZE))
          .toArray();

  private final UuidCodec uuids = new UuidCodec();
  // Text is moved in whole words, because a load stalls on the stores of a shorter copy.
  private final long[] words = new long[TEXT_WORD_COUNT];
  private final byte[] paddedSuffix = new byte[MAX_LENGTH];

  /** {@code id} must not be empty. */
  public void writeId(ClientOrderId id, long[] base, int baseOffset, ByteWriter target) {
    if (id.isNumber()) {
      target.writeByte(NUMBER);
      target.writeVarLong(id.getNumber());
      return;
    }
    int length = id.getTextLength();
    int prefixLength = Math.min(length, countEqualCharacters(id, base, baseOffset));
    int form = length - prefixLength < UuidCodec.BYTE_COUNT ? UuidCodec.NO_FORM : uuids.parseId(id);
    if (form != UuidCodec.NO_FORM) {
      target.writeByte(UUID + form);
      uuids.writeBytes(target);
      return;
    }
    if (prefixLength < MIN_PREFIX_LENGTH) {
      target.writeByte(length);
      id.writeText(target);
      return;
    }
    target.writeShort((HAS_PREFIX + length - prefixLength) | (prefixLength << Byte.SIZE));
    id.copyTextWords(words, 0);
    IdWords.writeCharacters(words, 0, prefixLength, length, target);
  }

  /**
   * Reads the output of {@link #writeId} for an equal base into {@code id}. It checks the lengths,
   * but not the characters, so the bytes must come from this class and have a checksum.
   */
  public void readId(ByteReader source, long[] base, int baseOffset, ClientOrderId id) {
    int header = source.readByte();
    if (header == NUMBER) {
      long number = source.readVarLong();
      if (number <= 0) {
        throw new MalformedDataException("numeric client order ID " + number + " is not positive");
      }
      id.setNumber(number);
      return;
    }
    if (header >= UUID && header < UUID + UuidCodec.FORM_COUNT) {
      uuids.readId(header - UUID, source, id);
      return;
    }
    int prefixLength = header < HAS_PREFIX ? 0 : source.readByte();
    int suffixLength = header < HAS_PREFIX ? header : header - HAS_PREFIX;
    int length = prefixLength + suffixLength;
    if (length < 1 || length > MAX_LENGTH) {
      throw new MalformedDataException(
          "prefix length %d plus suffix length %d is outside 1..%d"
              .formatted(prefixLength, suffixLength, MAX_LENGTH));
    }
    byte[] bytes = source.getArray();
    // Where the text would start if it were whole.
    int textOffset = source.skipBytes(suffixLength) - prefixLength;
    if (textOffset < 0 || textOffset > bytes.length - MAX_LENGTH) {
      System.arraycopy(bytes, textOffset + prefixLength, paddedSuffix, prefixLength, suffixLength);
      bytes = paddedSuffix;
      textOffset = 0;
    }
    for (int word = 0; word < TEXT_WORD_COUNT; word++) {
      long suffixBits = LittleEndian.getLong(bytes, textOffset + word * Long.BYTES);
      long prefixChange = (base[baseOffset + word] ^ suffixBits) & getWordMask(prefixLength, word);
      words[word] = (suffixBits ^ prefixChange) & getWordMask(length, word);
    }
    id.setTextWords(words, 0);
  }

  /** Returns the bits of {@code word} that the first {@code length} characters take. */
  private static long getWordMask(int length, int word) {
    return WORD_MASKS[MAX_LENGTH + length - word * Long.BYTES];
  }

  /** Counts the padding of equal texts too. */
  private static int countEqualCharacters(ClientOrderId id, long[] base, int baseOffset) {
    for (int word = 0; word < TEXT_WORD_COUNT; word++) {
      long difference = id.getTextWord(word) ^ base[baseOffset + word];
      if (difference != 0) {
        return word * Long.BYTES + Long.numberOfTrailingZeros(difference) / Byte.SIZE;
      }
    }
    return MAX_LENGTH;
  }
}
