package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The header of event blocks, and the tags and amounts of version 1.
 *
 * <table>
 *   <caption>The events of version 1</caption>
 *   <tr><th>Tag<th>Event<th>Fields
 *   <tr><td>{@code 00}-{@code 7F}<td>Accepted request; the tag holds its action, side, type, time
 *       in force and post-only flag. Options, if any, come first in a tag
 *       {@code 30}-{@code 37}.<td>Instrument, firm, ID, original ID, price, quantity, as far as
 *       the action has them. A cancel or replace adds the order's sequence, side and filled
 *       quantity; a cancel also its price and remainder. A mass cancel follows its cancellations,
 *       and adds their number.
 *   <tr><td>{@code 80}<td>Rejected request<td>Reason, request
 *   <tr><td>{@code 81}<td>An order's remainder did not rest<td>None
 *   <tr><td>{@code 82}<td>Continuation of an order whose fills cross into this block<td>As for a
 *       replace
 *   <tr><td>{@code 83}<td>The epoch rose<td>Difference
 *   <tr><td>{@code 84}<td>Gap: a forced recovery skipped sequences, which block numbers leave
 *       out<td>None
 *   <tr><td>{@code 85}<td>The venue cancelled a resting order<td>Cause, then as for a cancel
 *       without an ID of its own
 *   <tr><td>{@code 86}<td>Self-trade prevention cancelled an order's remainder<td>None
 *   <tr><td>{@code 87}<td>The next request was first sent on an earlier day<td>That day
 *   <tr><td>{@code 88}<td>Rejected request that names an ID which only earlier days used; a cancel
 *       uses it up<td>As for {@code 80}
 *   <tr><td>{@code 89}<td>A price band cancelled an order's remainder<td>None
 *   <tr><td>{@code 8A}<td>The time rose<td>Difference
 *   <tr><td>{@code 8F}<td>Padding, which fills the last block of a trading day<td>None
 *   <tr><td>{@code C0}-{@code CF}<td>Fill; four flags mark the optional fields<td>Optional
 *       sequence in the instrument, price, quantity and passive remainder; the passive order's
 *       sequence, firm and ID
 * </table>
 *
 * <p>Numbers are varints, but a firm below 65,535 takes two bytes. An instrument is an index into
 * those that the block has used. A price is the difference from the instrument's previous one, and
 * multiples of 100 are stored divided.
 */
final class EventFormat {
  static final int VARINT_VERSION = 1;
  static final int PACKED_VERSION = 2;
  // A packed block that ends with the columns of ExtensionRows.
  static final int EXTENDED_VERSION = 3;
  // Cluster version 5 writes these.
  static final int MASKED_VERSION = 4;
  // Cluster version 6 writes these, which differ only in storing a UUID in 128 bits.
  static final int UUID_VERSION = 5;
  // In the version byte of a block whose last column is followed by its busts or transfers.
  static final int HAS_BUSTS = 0x80;

  // A smaller tag is an accepted request, and starts OrderRequest.writeAttributes.
  static final int REJECTED_TAG = 0x80;
  static final int EXPIRED_TAG = 0x81;
  static final int CONTINUATION_TAG = 0x82;
  static final int EPOCH_TAG = 0x83;
  static final int GAP_TAG = 0x84;
  static final int PADDING_TAG = 0x8F;
  static final int UNSOLICITED_CANCEL_TAG = 0x85;
  static final int SELF_TRADE_TAG = 0x86;
  static final int LATE_REQUEST_TAG = 0x87;
  static final int EARLIER_ORIGINAL_TAG = 0x88;
  static final int PRICE_BAND_TAG = 0x89;
  // Only in the block that was open when cluster version 2 started.
  static final int TIME_TAG = 0x8A;

  // A fill's tag has a flag for each field that differs from its default.
  static final int FILL_TAG = 0xC0;
  static final int HAS_FILL_SEQUENCE = 1;
  static final int HAS_PRICE = 2;
  static final int HAS_QUANTITY = 4;
  static final int HAS_PASSIVE_REMAINDER = 8;

  // Both a cent and a round lot.
  private static final long ROUND_UNIT = 100;
  private static final long MAX_COMPACT_AMOUNT = 1L << 60;
  // The code of an unscaled zero, which is never needed because zero is round.
  private static final long ESCAPE_CODE = 1;

  private static final int LARGE_FIRM_CODE = 0xFFFF;

  private EventFormat() {}

  static void writeHeader(ByteWriter block, int version, long firstSequence, long fillCount) {
    block.writeByte(version);
    block.writeVarLong(firstSequence);
    block.writeVarLong(fillCount);
  }

  /** Negates {@code change} for a sell order, so that both sides have one distribution. */
  static long orientPriceChange(long change, int sideCode) {
    return (change ^ -sideCode) + sideCode;
  }

  /** Takes two bytes for most firms, where a varint would take three. */
  static void writeFirm(ByteWriter writer, int firm) {
    if (firm >= 0 && firm < LARGE_FIRM_CODE) {
      writer.writeShort(firm);
    } else {
      writer.writeShort(LARGE_FIRM_CODE);
      writer.writeVarInt(firm);
    }
  }

  static int readFirm(ByteReader reader) {
    int code = reader.readShort();
    return code == LARGE_FIRM_CODE ? reader.readVarInt() : code;
  }

  /** Writes any long, in fewer bytes if it is small or a multiple of 100. */
  static void writeAmount(ByteWriter writer, long amount) {
    if (amount > MAX_COMPACT_AMOUNT || amount < -MAX_COMPACT_AMOUNT) {
      writer.writeSignedVarLong(ESCAPE_CODE);
      writer.writeLong(amount);
    } else {
      long unitCount = amount / ROUND_UNIT;
      writer.writeSignedVarLong(
          unitCount * ROUND_UNIT == amount ? unitCount << 1 : (amount << 1) | 1);
    }
  }

  static long readAmount(ByteReader reader) {
    long code = reader.readSignedVarLong();
    if (code == ESCAPE_CODE) {
      return reader.readLong();
    }
    return (code & 1) == 0 ? (code >> 1) * ROUND_UNIT : code >> 1;
  }
}
