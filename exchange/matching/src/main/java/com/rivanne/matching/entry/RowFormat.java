package com.rivanne.matching.entry;

/**
 * The encoding of a log entry's requests. A row holds what differs from the previous request of its
 * stream, which {@link StreamAliases} remembers. Each bit field has one width in an entry, and one
 * load reads the fields of a head, of steps or of terms. Rows have one length, so their aliases can
 * be preloaded.
 *
 * <pre>
 * rows   = count:varint byteCount:varint suffix* row* tail* padding layout:i64
 * row    = head steps
 * tail   = [originalIdStep] [terms], unless the row is a literal
 * head   = flags alias instrument
 * steps  = firmStep idStep
 * terms  = price quantity
 * suffix = requestRecord | [sequenceStep:signed-varint] [extension] [wide or text IDs]
 * </pre>
 *
 * <p>The suffixes take {@code byteCount} bytes, and the layout ends the entry. It has the {@link
 * #FLAGS_WIDTH} and the constants after that, in {@link #LAYOUT_FIELD_BITS} each. The flags are
 * {@code OrderRequest.getAttributes} and the constants from {@link #WIDE_IDS} on.
 *
 * <p>A step is a difference in two's complement. The sequence's is from the one that follows the
 * stream's previous one, the own ID's from the stream's base ID, and the original's from the own. A
 * text ID omits the prefix that it shares with the stream's latest own text ID, which for an
 * original ID can be that of its own request.
 *
 * <table>
 *   <caption>Measured sizes</caption>
 *   <tr><th>Bytes for a request, with the entry's header and verdicts<th>5 requests in an entry<th>20<th>100
 *   <tr><td>{@code open}<td>13.0<td>10.5<td>10.0
 *   <tr><td>{@code quoting}<td>13.0<td>11.2<td>11.4
 *   <tr><td>Random 63-bit IDs<td>18.9<td>16.1<td>15.4
 * </table>
 *
 * <p>These are the payloads that the {@code Shard} benchmark records at those mean sizes, with 256
 * streams. A text ID takes one or two bytes more than the characters that it does not omit.
 */
final class RowFormat {
  static final int MAX_ID_STEP_WIDTH = 31;
  static final int MAX_PRICE_WIDTH = 31;
  static final int MAX_FIRM_STEP_WIDTH = 26;
  static final int MAX_QUANTITY_WIDTH = 26;
  static final int MAX_INSTRUMENT_WIDTH = 17;
  static final int TICK_PRICE_UNIT = 100;

  /** An ID is too far for a step, so each takes eight bytes of the suffix. */
  static final int WIDE_IDS = 1 << 7;

  static final int REQUIRES_PREDECESSOR = 1 << 8;

  /** At least one ID is text, so the IDs are in the suffix. */
  static final int TEXT_IDS = 1 << 9;

  /** The sequence's step is not 0. */
  static final int SEQUENCE_GAP = 1 << 10;

  /** The suffix is the whole request, which also defines the row's alias. */
  static final int LITERAL = 1 << 11;

  /** The position of {@code ExtensionCodec.getFlaggedOptions}. */
  static final int OPTIONS_SHIFT = 12;

  static final int LAYOUT_FIELD_BITS = 5;

  // The positions of the layout's fields.
  static final int FLAGS_WIDTH = 0;
  static final int ALIAS_WIDTH = LAYOUT_FIELD_BITS;
  static final int INSTRUMENT_WIDTH = 2 * LAYOUT_FIELD_BITS;
  static final int FIRM_STEP_WIDTH = 3 * LAYOUT_FIELD_BITS;
  static final int ID_STEP_WIDTH = 4 * LAYOUT_FIELD_BITS;
  static final int ORIGINAL_ID_STEP_WIDTH = 5 * LAYOUT_FIELD_BITS;
  static final int PRICE_WIDTH = 6 * LAYOUT_FIELD_BITS;
  static final int QUANTITY_WIDTH = 7 * LAYOUT_FIELD_BITS;

  /** The lowest bit in which the instrument IDs differ. A head has the bits from that one on. */
  static final int INSTRUMENT_SHIFT = 8 * LAYOUT_FIELD_BITS;

  /** One bit, which is set if prices are stored in units of {@link #TICK_PRICE_UNIT}. */
  static final int HAS_TICK_PRICES = 9 * LAYOUT_FIELD_BITS;

  /** The rest of the layout: the bits of the instrument IDs that no head has. */
  static final int COMMON_INSTRUMENT_BITS = HAS_TICK_PRICES + 1;

  private RowFormat() {}

  static long createMask(int width) {
    return (1L << width) - 1;
  }
}
