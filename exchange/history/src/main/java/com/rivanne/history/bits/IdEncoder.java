package com.rivanne.history.bits;

import com.rivanne.protocol.ClientOrderId;

/**
 * Writes the firms and client order IDs of one block as {@link IdContext} describes. Whether a firm
 * has a slot is unpredictable, so no branch depends on it. Not thread-safe.
 */
public final class IdEncoder {
  private final IdContext context = new IdContext();

  public void reset() {
    context.reset();
  }

  /** Writes an ID that a request uses. All of a block's must go to one stream. */
  public void writeUsedId(BitWriter bits, int firm, ClientOrderId id) {
    context.usedFirmWidth = widenFirms(bits, firm, context.usedFirmWidth);
    writeFirmAndId(bits, firm, context.usedFirmWidth, id);
    context.addUse(firm, id.getNumber());
    if (id.getTextLength() > 0) {
      id.copyTextWords(context.lastText, 0);
      context.lastTextLength = id.getTextLength();
    }
  }

  /** Writes the firm and ID of an earlier order. */
  public void writeNamedId(BitWriter bits, int firm, ClientOrderId id) {
    context.namedFirmWidth = widenFirms(bits, firm, context.namedFirmWidth);
    writeFirmAndId(bits, firm, context.namedFirmWidth, id);
  }

  private void writeFirmAndId(BitWriter bits, int firm, int firmWidth, ClientOrderId id) {
    long firmCode = IdContext.getFirmCode(firm);
    int slot = IdContext.getSlot(firm);
    long hitMask = ((context.getFirmCodeAt(slot) ^ firmCode) - 1) >> (Long.SIZE - 1);
    writeId(
        bits,
        IdContext.selectValue(hitMask, 2L * slot + 1, 2 * firmCode),
        1 + (int) IdContext.selectValue(hitMask, IdContext.SLOT_WIDTH, firmWidth),
        IdContext.selectValue(hitMask, context.getNumberAt(slot), context.defaultReference),
        id);
  }

  /** Writes the ID of an earlier order of the firm that used the last ID. */
  public void writeOriginalId(BitWriter bits, int firm, ClientOrderId id) {
    writeId(bits, 0, 0, context.getNumberAt(IdContext.getSlot(firm)), id);
  }

  /** Returns a width that holds {@code firm}, and announces it if it is not {@code firmWidth}. */
  private static int widenFirms(BitWriter bits, int firm, int firmWidth) {
    long firmCode = IdContext.getFirmCode(firm);
    if (firmCode >>> firmWidth == 0) {
      return firmWidth;
    }
    long newWidth = Long.SIZE - Long.numberOfLeadingZeros(firmCode);
    bits.writeBits(newWidth << (1 + firmWidth), 1 + firmWidth + IdContext.LENGTH_WIDTH);
    return (int) newWidth;
  }

  private void writeId(
      BitWriter bits, long firmBits, int firmBitCount, long reference, ClientOrderId id) {
    int headerWidth = firmBitCount + IdContext.LENGTH_WIDTH;
    if (!id.isNumber()) {
      bits.writeBits(firmBits | ((long) IdContext.TEXT_MARKER << firmBitCount), headerWidth);
      writeText(bits, id);
      return;
    }
    long change = ((id.getNumber() - reference) << 1) >> 1;
    long sum = AdaptiveCode.encodeZigzag(change) + (1L << IdContext.MIN_NUMBER_WIDTH);
    int width = Long.SIZE - 1 - Long.numberOfLeadingZeros(sum);
    bits.writeBits(
        firmBits | ((long) (width - IdContext.MIN_NUMBER_WIDTH) << firmBitCount), headerWidth);
    bits.writeBits(sum ^ (1L << width), width);
  }

  private void writeText(BitWriter bits, ClientOrderId id) {
    int length = id.getTextLength();
    if (length == context.lastTextLength) {
      bits.writeBits(0, 1);
    } else {
      bits.writeBits(2L * length + 1, 1 + IdContext.LENGTH_WIDTH);
    }
    int position = measureSharedPrefix(id);
    long suffixLength = length - position;
    if (suffixLength < IdContext.LONG_SUFFIX_MARKER) {
      bits.writeBits(suffixLength, IdContext.SHORT_SUFFIX_WIDTH);
    } else {
      bits.writeBits(
          (suffixLength << IdContext.SHORT_SUFFIX_WIDTH) | IdContext.LONG_SUFFIX_MARKER,
          IdContext.SHORT_SUFFIX_WIDTH + IdContext.LENGTH_WIDTH);
    }
    while (position < length) {
      int wordEnd = Math.min(length, (position | (Long.BYTES - 1)) + 1);
      long characters = id.getTextWord(position / Long.BYTES) >>> (position * Byte.SIZE);
      bits.writeBits(
          Long.compress(characters, IdContext.CHARACTER_MASK),
          (wordEnd - position) * IdContext.CHARACTER_WIDTH);
      position = wordEnd;
    }
  }

  private int measureSharedPrefix(ClientOrderId id) {
    int length = id.getTextLength();
    for (int position = 0; position < length; position += Long.BYTES) {
      int word = position / Long.BYTES;
      long difference = id.getTextWord(word) ^ context.lastText[word];
      if (difference != 0) {
        return Math.min(length, position + Long.numberOfTrailingZeros(difference) / Byte.SIZE);
      }
    }
    return length;
  }
}
