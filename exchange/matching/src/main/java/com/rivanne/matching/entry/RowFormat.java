package com.rivanne.matching.entry;

/**
 * The encoding of a log entry's requests. A row holds what differs from the previous request of its
 * stream, which {@link StreamAliases} remembers. Each bit field has one width in an entry, so plain
 * orders decode without an unpredictable branch.
 *
 * <pre>
 * rows   = count:varint byteCount:i32 head* body* padding width:u8*8 priceUnit:u8 suffix*
 * head   = flags alias sequenceStep
 * body   = [firmStep instrument [id [originalId]] [price quantity]]
 * suffix = requestRecord | [extension] [clientOrderId [originalClientOrderId]]
 * </pre>
 *
 * <p>Heads and bodies are bit fields, and take {@code byteCount} bytes with their padding. The
 * widths are in the order of the fields, and both IDs share one. Prices are multiples of {@code
 * priceUnit}. The flags are {@code OrderRequest.getAttributes} and the constants below.
 *
 * <p>A step is a difference in zigzag encoding. The sequence's is from the one that follows the
 * stream's previous one, the own ID's from the stream's base ID, and the original's from the own.
 */
final class RowFormat {
  static final int MAX_COLUMN_WIDTH = 31;

  /**
   * Of the sequence step, firm step, instrument and quantity, so that one load reads two fields.
   */
  static final int MAX_NARROW_COLUMN_WIDTH = 26;

  static final int WIDE_ID_WIDTH = 63;
  static final int TICK_PRICE_UNIT = 100;

  /** The own ID is too far from the base for a step, and takes {@link #WIDE_ID_WIDTH} bits. */
  static final int WIDE_ID_BIT = 7;

  static final int REQUIRES_PREDECESSOR = 1 << 8;

  /** As {@link #WIDE_ID_BIT}, for the original ID. */
  static final int WIDE_ORIGINAL_ID_BIT = 9;

  /** At least one ID is text, so the IDs are in the suffix instead of the body. */
  static final int TEXT_IDS = 1 << 10;

  /** The row has no body. Its suffix is the whole request, which also defines its alias. */
  static final int LITERAL = 1 << 11;

  /** The position of {@code ExtensionCodec.getFlaggedOptions}. */
  static final int OPTIONS_SHIFT = 12;

  private RowFormat() {}

  /** Returns the width of an ID, given 1 if it is wide and 0 if it is a step. */
  static int getIdWidth(int wide, int stepWidth) {
    return stepWidth | (-wide & WIDE_ID_WIDTH);
  }

  static long encodeStep(long difference) {
    return (difference << 1) ^ (difference >> 63);
  }

  static long decodeStep(long step) {
    return (step >>> 1) ^ -(step & 1);
  }

  /** Returns {@code ifSet} for a {@code flag} of 1 and {@code ifClear} for 0, without a branch. */
  static long selectValue(int flag, long ifSet, long ifClear) {
    return ifClear ^ ((ifSet ^ ifClear) & -flag);
  }
}
