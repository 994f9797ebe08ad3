package com.rivanne.history.column;

import static com.rivanne.protocol.ClientOrderId.MAX_LENGTH;
import static com.rivanne.protocol.ClientOrderId.TEXT_WORD_COUNT;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;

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

  private final byte[] characters = new byte[MAX_LENGTH];
  private final UuidCodec uuids = new UuidCodec();

  /** {@code id} must not be empty. */
  public void writeId(ClientOrderId id, long[] base, int baseOffset, ByteWriter target) {
    if (id.isNumber()) {
      target.writeByte(NUMBER);
      target.writeVarLong(id.getNumber());
      return;
    }
    int length = id.getTextLength();
    int prefixLength = Math.min(length, countEqualCharacters(id, base, baseOffset));
    if (length - prefixLength >= UuidCodec.BYTE_COUNT && uuids.tryWriteId(id, UUID, target)) {
      return;
    }
    if (prefixLength < MIN_PREFIX_LENGTH) {
      target.writeByte(length);
      id.writeText(target);
      return;
    }
    target.writeByte(HAS_PREFIX + length - prefixLength);
    target.writeByte(prefixLength);
    id.copyTextBytes(characters, 0);
    target.writeBytes(characters, prefixLength, length - prefixLength);
  }

  /** Reads the output of {@link #writeId} for an equal base into {@code id}. */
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
    if (header < HAS_PREFIX) {
      id.setText(source.getArray(), source.skipBytes(header), header);
      return;
    }
    if (header >= UUID && header < UUID + UuidCodec.FORM_COUNT) {
      uuids.readId(header - UUID, source, id);
      return;
    }
    int suffixLength = header - HAS_PREFIX;
    int prefixLength = source.readByte();
    if (prefixLength + suffixLength > MAX_LENGTH) {
      throw new MalformedDataException(
          "prefix length %d and suffix length %d exceed the %d characters of a client order ID"
              .formatted(prefixLength, suffixLength, MAX_LENGTH));
    }
    for (int word = 0; word < TEXT_WORD_COUNT; word++) {
      LittleEndian.putLong(characters, word * Long.BYTES, base[baseOffset + word]);
    }
    source.readBytes(characters, prefixLength, suffixLength);
    id.setText(characters, 0, prefixLength + suffixLength);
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
