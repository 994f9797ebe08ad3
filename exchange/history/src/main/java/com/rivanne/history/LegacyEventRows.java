package com.rivanne.history;

import com.rivanne.history.column.IdWords;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An open block of version 2 or 3, as rows of plain words. Recording an event only stores its
 * fields, and {@link LegacyBlockPacker} later packs all rows in one pass. Not thread-safe.
 */
final class LegacyEventRows implements BlockEncoder {
  // Every row starts with its EventKinds kind. An expiry, a gap and padding have nothing else.
  static final int KIND = 0;
  static final int BARE_ROW_WORDS = 1;

  // A clock row precedes each event whose epoch or time differs from the previous one.
  static final int EPOCH = 1;
  static final int TIME = 2;
  static final int CLOCK_ROW_WORDS = 3;

  // Of the request. A fill has the passive order's firm and ID, and the trade's price and quantity.
  // A cancellation has the order's price and remaining quantity.
  private static final int FIRM_AND_INSTRUMENT = 1;
  static final int ID = 2;
  static final int PRICE = 3;
  static final int QUANTITY = 4;
  static final int NEW_ORDER_ROW_WORDS = 5;

  static final int ORDER_SEQUENCE = 5;
  static final int ORIGINAL_ID = 6;
  static final int FILLED_QUANTITY = 7;
  static final int CANCELLED_ORDER_COUNT = 7;
  static final int FILL_SEQUENCE = 6;
  static final int PASSIVE_REMAINDER = 7;
  static final int FULL_ROW_WORDS = 8;

  private static final int INITIAL_WORD_COUNT = 256;

  private final IdWords ids = new IdWords();
  private final ExtensionRows extensions = new ExtensionRows();
  private long[] words = new long[INITIAL_WORD_COUNT];
  private int length;
  private long firstSequence;
  private long earlierFillCount;
  private long epoch;
  private long timeUs;
  // The last result of copyBlock, which several readers may want before the next event.
  private byte @Nullable [] packedBlock;
  private int packedLength;

  @Override
  public int getVersion() {
    return EventFormat.PACKED_VERSION;
  }

  @Override
  public void startBlock(long sequence, long fillCount) {
    firstSequence = sequence;
    earlierFillCount = fillCount;
    length = 0;
    epoch = 0;
    timeUs = 0;
    packedBlock = null;
    ids.clear();
    extensions.clear();
  }

  @Override
  public byte[] copyBlock() {
    if (packedBlock == null || packedLength != length) {
      packedBlock = LegacyBlockPacker.packBlock(this, firstSequence, earlierFillCount);
      packedLength = length;
    }
    return packedBlock;
  }

  /** Tests every offset as if a row started there, which needs no branch on the kinds. */
  @Override
  public boolean mightHaveRequest(int firm, ClientOrderId id) {
    for (int row = 0; row + ID < length; row++) {
      if (getFirm(row) == firm && ids.isWordOf(words[row + ID], id)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void writeEvent(Event event) {
    EventType type = event.getType();
    if (type == EventType.FILL) {
      writeFill(event);
    } else if (type == EventType.ACCEPTED) {
      writeAccepted(event);
    } else {
      startRow(event);
      writeOtherEvent(type, event);
    }
  }

  @Override
  public void writeAccepted(Event event) {
    startRow(event);
    writeRequest(EventKinds.createKind(EventKinds.REQUEST, event), event.request);
    length += NEW_ORDER_ROW_WORDS;
  }

  @Override
  public void writeFill(Event event) {
    ensureRowCapacity();
    long[] target = words;
    int row = length;
    target[row + KIND] = EventKinds.createKind(EventKinds.FILL);
    target[row + FIRM_AND_INSTRUMENT] = event.passiveFirm;
    target[row + ID] = ids.storeId(event.passiveClientOrderId);
    target[row + PRICE] = event.fillPrice;
    target[row + QUANTITY] = event.fillQuantity;
    target[row + ORDER_SEQUENCE] = event.passiveOrderSequence;
    target[row + FILL_SEQUENCE] = event.fillSequence;
    target[row + PASSIVE_REMAINDER] = event.passiveRemainingQuantity;
    length = row + FULL_ROW_WORDS;
  }

  /** Returns the offset after the last row. */
  int getLength() {
    return length;
  }

  IdWords getIds() {
    return ids;
  }

  ExtensionRows getExtensions() {
    return extensions;
  }

  long getWord(int row, int field) {
    return words[row + field];
  }

  int getFirm(int row) {
    return (int) words[row + FIRM_AND_INSTRUMENT];
  }

  int getInstrumentId(int row) {
    return (int) (words[row + FIRM_AND_INSTRUMENT] >>> Integer.SIZE);
  }

  private void ensureRowCapacity() {
    if (length + CLOCK_ROW_WORDS + FULL_ROW_WORDS > words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
  }

  private void startRow(Event event) {
    ensureRowCapacity();
    if (event.timeUs != timeUs || event.epoch != epoch) {
      writeClock(event);
    }
  }

  private void writeClock(Event event) {
    epoch = event.epoch;
    timeUs = event.timeUs;
    words[length + KIND] = EventKinds.createKind(EventKinds.CLOCK);
    words[length + EPOCH] = epoch;
    words[length + TIME] = timeUs;
    length += CLOCK_ROW_WORDS;
  }

  private void writeOtherEvent(EventType type, Event event) {
    switch (type) {
      case CANCELLED -> {
        int row = writeOrderRow(EventKinds.createCancellationKind(event), event);
        words[row + PRICE] = event.orderPrice;
        words[row + QUANTITY] = event.remainingQuantity;
      }
      case REPLACED -> writeOrderRow(EventKinds.createKind(EventKinds.REQUEST, event), event);
      case CONTINUATION ->
          writeOrderRow(EventKinds.createKind(EventKinds.CONTINUATION, event), event);
      case REJECTED -> writeFullRow(EventKinds.createRejectionKind(event), event);
      case MASS_CANCELLED -> {
        int row = writeFullRow(EventKinds.createKind(EventKinds.REQUEST, event), event);
        words[row + CANCELLED_ORDER_COUNT] = event.cancelledOrderCount;
      }
      case EXPIRED ->
          words[length++] =
              EventKinds.addCancelCause(
                  EventKinds.createKind(EventKinds.EXPIRED), event.getCancelCause());
      case PADDING -> words[length++] = EventKinds.createKind(EventKinds.PADDING);
      case GAP -> words[length++] = EventKinds.createKind(EventKinds.GAP);
      case ACCEPTED, FILL, AUCTION_FILL, BUST, TRANSFER ->
          throw new IllegalArgumentException("type is " + type);
    }
  }

  private int writeOrderRow(long kind, Event event) {
    int row = writeFullRow(EventKinds.addOrderSide(kind, event.getSide()), event);
    words[row + ORDER_SEQUENCE] = event.orderSequence;
    words[row + FILLED_QUANTITY] = event.filledQuantity;
    return row;
  }

  private int writeFullRow(long kind, Event event) {
    int row = length;
    writeRequest(kind, event.request);
    words[row + ORIGINAL_ID] = ids.storeId(event.request.getOriginalClientOrderId());
    length = row + FULL_ROW_WORDS;
    return row;
  }

  private void writeRequest(long kind, OrderRequest request) {
    long[] target = words;
    int row = length;
    target[row + KIND] = kind;
    target[row + FIRM_AND_INSTRUMENT] = EventRows.packFirm(request);
    target[row + ID] = ids.storeId(request.getClientOrderId());
    target[row + PRICE] = request.getPrice();
    target[row + QUANTITY] = request.getQuantity();
    if (request.hasExtension()) {
      extensions.addExtension(request);
    }
  }
}
