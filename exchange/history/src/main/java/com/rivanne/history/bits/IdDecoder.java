package com.rivanne.history.bits;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;

/**
 * Reads the output of {@link IdEncoder} for one block. Each read replaces the <i>current</i> firm
 * and ID. Not thread-safe.
 */
public final class IdDecoder {
  private static final int WORD_COUNT = ClientOrderId.TEXT_WORD_COUNT;

  private final IdContext context = new IdContext();
  private final long[] text = new long[WORD_COUNT];
  private int textLength;
  private long number;
  private int firm;
  private long[] retainedTexts = {};
  private int retainedLength;

  public int getFirm() {
    return firm;
  }

  public void readUsedId(BitReader bits) {
    context.usedFirmWidth = readFirmAndId(bits, context.usedFirmWidth);
    context.addUse(firm, number);
    if (textLength > 0) {
      System.arraycopy(text, 0, context.lastText, 0, WORD_COUNT);
      context.lastTextLength = textLength;
    }
  }

  public void readNamedId(BitReader bits) {
    context.namedFirmWidth = readFirmAndId(bits, context.namedFirmWidth);
  }

  /** Returns the width of firms from here on. */
  private int readFirmAndId(BitReader bits, int earlierFirmWidth) {
    int firmWidth = earlierFirmWidth;
    long word = bits.peekBits();
    if ((word & ((2L << firmWidth) - 1)) == 0) {
      bits.skipBits(1 + firmWidth);
      firmWidth = (int) bits.readBits(IdContext.LENGTH_WIDTH);
      word = bits.peekBits();
    }
    long hitMask = -(word & 1);
    int width = (int) IdContext.selectValue(hitMask, IdContext.SLOT_WIDTH, firmWidth);
    long field = (word >>> 1) & ((1L << width) - 1);
    int slot = (int) (field & hitMask);
    firm = (int) (IdContext.selectValue(hitMask, context.getFirmCodeAt(slot), field) - 1);
    readId(
        bits,
        word,
        1 + width,
        IdContext.selectValue(hitMask, context.getNumberAt(slot), context.defaultReference));
    return firmWidth;
  }

  public void readOriginalId(BitReader bits, int requestFirm) {
    firm = requestFirm;
    readId(bits, bits.peekBits(), 0, context.getNumberAt(IdContext.getSlot(firm)));
  }

  /** Copies the current ID to {@code target}, and returns that. */
  public ClientOrderId loadId(ClientOrderId target) {
    if (number != 0) {
      return target.setNumber(number);
    }
    return textLength == 0 ? target.clear() : target.setTextWords(text, 0);
  }

  /** Returns a handle of the current ID: its number, 0 if it is empty, or a negative offset. */
  public long retainId() {
    if (textLength == 0) {
      return number;
    }
    if (retainedLength == retainedTexts.length) {
      retainedTexts = Arrays.copyOf(retainedTexts, 2 * retainedLength + Long.SIZE * WORD_COUNT);
    }
    System.arraycopy(text, 0, retainedTexts, retainedLength, WORD_COUNT);
    retainedLength += WORD_COUNT;
    return WORD_COUNT - 1L - retainedLength;
  }

  /** Copies the ID behind a result of {@link #retainId} to {@code target}, and returns that. */
  public ClientOrderId loadRetainedId(long handle, ClientOrderId target) {
    if (handle > 0) {
      return target.setNumber(handle);
    }
    return handle == 0 ? target.clear() : target.setTextWords(retainedTexts, (int) ~handle);
  }

  /** {@code word} has the next bits, of which the ID starts at {@code offset}. */
  private void readId(BitReader bits, long word, int offset, long reference) {
    int widthCode = (int) (word >>> offset) & IdContext.TEXT_MARKER;
    bits.skipBits(offset + IdContext.LENGTH_WIDTH);
    if (widthCode == IdContext.TEXT_MARKER) {
      readText(bits);
      return;
    }
    int width = widthCode + IdContext.MIN_NUMBER_WIDTH;
    long sum = bits.readWideBits(width) | (1L << width);
    long change = AdaptiveCode.decodeZigzag(sum - (1L << IdContext.MIN_NUMBER_WIDTH));
    number = (reference + change) & Long.MAX_VALUE;
    textLength = 0;
  }

  private void readText(BitReader bits) {
    int length =
        bits.readBits(1) == 0
            ? context.lastTextLength
            : (int) bits.readBits(IdContext.LENGTH_WIDTH);
    int suffixLength = (int) bits.readBits(IdContext.SHORT_SUFFIX_WIDTH);
    if (suffixLength == IdContext.LONG_SUFFIX_MARKER) {
      suffixLength = (int) bits.readBits(IdContext.LENGTH_WIDTH);
    }
    if (length > ClientOrderId.MAX_LENGTH || suffixLength > length) {
      throw new MalformedDataException("ID of length " + length + " has suffix " + suffixLength);
    }
    int position = length - suffixLength;
    for (int word = 0; word < WORD_COUNT; word++) {
      int sharedBits = Math.max(0, position - word * Long.BYTES) * Byte.SIZE;
      text[word] =
          context.lastText[word] & (sharedBits >= Long.SIZE ? -1 : (1L << sharedBits) - 1);
    }
    while (position < length) {
      int wordEnd = Math.min(length, (position | (Long.BYTES - 1)) + 1);
      long characters = bits.readBits((wordEnd - position) * IdContext.CHARACTER_WIDTH);
      text[position / Long.BYTES] |=
          Long.expand(characters, IdContext.CHARACTER_MASK) << (position * Byte.SIZE);
      position = wordEnd;
    }
    number = 0;
    textLength = length;
  }
}
