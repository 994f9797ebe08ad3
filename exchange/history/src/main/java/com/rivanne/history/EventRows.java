package com.rivanne.history;

import com.rivanne.history.column.ColumnWriter;
import com.rivanne.history.column.IdWords;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The open block, as rows of plain words. Recording an event only appends, because any table of one
 * shard would be out of the CPU cache. {@link RowSplitter} later does the lookups for all rows. Not
 * thread-safe.
 *
 * <p>Each event but a fill has a row. A fill, a cancellation, a replace and a continuation also
 * name an order, which follows in a <i>reference</i> row. A row is addressed by its index.
 */
final class EventRows implements BlockEncoder {
  /** A row without an event, whose order sequence matches no other. */
  static final int NO_ROW = 0;

  static final int FIRST_ROW = 1;

  // An EventKinds kind. An expiry, a gap and padding have no other field.
  static final int KIND = 0;
  private static final int FIRM_AND_INSTRUMENT = 1;
  static final int ID = 2;

  // Of an order that enters the book, and of a reference.
  static final int PRICE = 3;
  static final int ORDER_SEQUENCE = 4;
  static final int REMAINDER = 5;

  // Of an order that enters the book. Its remainder is that after its fills.
  static final int QUANTITY = 6;
  static final int FILL_COUNT = 7;

  // Of a reference.
  static final int EARLIER_REMAINDER = 6;
  static final int FILL_SEQUENCE = 7;

  private static final int ROW_WORDS = 8;
  private static final int MAX_ROWS_PER_EVENT = 2;
  private static final int INITIAL_ROW_COUNT = 40;

  // The columns that need no lookup and have no field in a row.
  private final Map<BlockColumn, ColumnWriter> columns = new EnumMap<>(BlockColumn.class);
  private final ColumnWriter clockGapColumn = addColumn(BlockColumn.CLOCK_GAP);
  private final ColumnWriter epochChangeColumn = addColumn(BlockColumn.EPOCH_CHANGE);
  private final ColumnWriter timeChangeColumn = addColumn(BlockColumn.TIME_CHANGE);
  private final ColumnWriter filledQuantityColumn = addColumn(BlockColumn.FILLED_QUANTITY);
  private final ColumnWriter fillShortfallColumn = addColumn(BlockColumn.FILL_SHORTFALL);
  private final ColumnWriter rejectedPriceColumn = addColumn(BlockColumn.REJECTED_PRICE);
  private final ColumnWriter rejectedQuantityColumn = addColumn(BlockColumn.REJECTED_QUANTITY);
  private final IdWords ids = new IdWords();
  private long[] words = new long[INITIAL_ROW_COUNT * ROW_WORDS];
  private int endRow = FIRST_ROW;
  // The offset of the order that the next fill belongs to.
  private int enteringOffset;
  private long firstSequence;
  private long earlierFillCount;
  private long epoch;
  private long timeUs;
  private int clockGap;
  // The last result of copyBlock, which several readers may want before the next event.
  private byte @Nullable [] packedBlock;
  private int packedEndRow;

  EventRows() {
    words[NO_ROW * ROW_WORDS + ORDER_SEQUENCE] = -1;
  }

  @Override
  public void startBlock(long sequence, long fillCount) {
    firstSequence = sequence;
    earlierFillCount = fillCount;
    endRow = FIRST_ROW;
    epoch = 0;
    timeUs = 0;
    clockGap = 0;
    packedBlock = null;
    ids.clear();
    columns.values().forEach(ColumnWriter::clear);
  }

  @Override
  public byte[] copyBlock() {
    if (packedBlock == null || packedEndRow != endRow) {
      packedBlock = BlockPacker.packBlock(this, firstSequence, earlierFillCount);
      packedEndRow = endRow;
    }
    return packedBlock;
  }

  /** Also tests the stale fields of rows without an ID, which needs no branch on the kinds. */
  @Override
  public boolean mightHaveRequest(int firm, ClientOrderId id) {
    for (int row = FIRST_ROW; row < endRow; row++) {
      if (getFirm(row) == firm && ids.isWordOf(getWord(row, ID), id)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void writeEvent(Event event) {
    if ((endRow + MAX_ROWS_PER_EVENT) * ROW_WORDS > words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    EventType type = event.getType();
    if (type == EventType.FILL) {
      writeFill(event);
      return;
    }
    if (event.timeUs != timeUs || event.epoch != epoch) {
      writeClock(event);
    }
    clockGap++;
    if (type == EventType.ACCEPTED) {
      long kind = EventKinds.createKind(EventKinds.REQUEST, event);
      writeEnteringOrder(kind, event);
    } else {
      writeOtherEvent(type, event);
    }
  }

  /** Returns the index after the last row. */
  int getEndRow() {
    return endRow;
  }

  IdWords getIds() {
    return ids;
  }

  /** Returns null for a column that {@link RowSplitter} fills. */
  @Nullable ColumnWriter findColumn(BlockColumn column) {
    return columns.get(column);
  }

  long getWord(int row, int field) {
    return words[row * ROW_WORDS + field];
  }

  int getFirm(int row) {
    return (int) getWord(row, FIRM_AND_INSTRUMENT);
  }

  int getInstrumentId(int row) {
    return (int) (getWord(row, FIRM_AND_INSTRUMENT) >>> Integer.SIZE);
  }

  private void writeClock(Event event) {
    clockGapColumn.addValue(clockGap);
    epochChangeColumn.addValue(event.epoch - epoch);
    timeChangeColumn.addValue(event.timeUs - timeUs);
    clockGap = 0;
    epoch = event.epoch;
    timeUs = event.timeUs;
  }

  private void writeFill(Event event) {
    long age = event.sequence - event.passiveOrderSequence;
    int sideCode = EventKinds.getOrderSideCode(words[enteringOffset + KIND]) ^ 1;
    int offset =
        writeKeyRow(
            EventKinds.createReference(EventKinds.FILL_ACTION, sideCode, age),
            event.passiveFirm,
            event.request,
            event.passiveClientOrderId);
    long[] target = words;
    long earlierRemainder = event.passiveRemainingQuantity + event.fillQuantity;
    target[offset + PRICE] = event.fillPrice;
    target[offset + ORDER_SEQUENCE] = event.passiveOrderSequence;
    target[offset + REMAINDER] = event.passiveRemainingQuantity;
    target[offset + EARLIER_REMAINDER] = earlierRemainder;
    target[offset + FILL_SEQUENCE] = event.fillSequence;
    target[enteringOffset + REMAINDER] = event.remainingQuantity;
    target[enteringOffset + FILL_COUNT]++;
    fillShortfallColumn.addValue(Math.min(event.remainingQuantity, event.passiveRemainingQuantity));
  }

  private void writeOtherEvent(EventType type, Event event) {
    switch (type) {
      case CANCELLED -> writeCancellation(event);
      case REPLACED -> writeReplaceOrContinuation(EventKinds.REQUEST, event);
      case CONTINUATION -> writeReplaceOrContinuation(EventKinds.CONTINUATION, event);
      case REJECTED -> writeRejection(event);
      case MASS_CANCELLED -> {
        writeRequest(EventKinds.createKind(EventKinds.REQUEST, event), event.request);
        rejectedQuantityColumn.addValue(event.cancelledOrderCount);
      }
      case EXPIRED ->
          startRow(
              EventKinds.addCancelCause(
                  EventKinds.createKind(EventKinds.EXPIRED), event.getCancelCause()));
      case PADDING -> startRow(EventKinds.createKind(EventKinds.PADDING));
      case GAP -> startRow(EventKinds.createKind(EventKinds.GAP));
      case ACCEPTED, FILL -> throw new IllegalArgumentException("type is " + type);
    }
  }

  private void writeCancellation(Event event) {
    long kind =
        EventKinds.addOrderSide(EventKinds.createKind(EventKinds.REQUEST, event), event.getSide());
    writeRequest(EventKinds.addCancelCause(kind, event.getCancelCause()), event.request);
    int offset = writeOriginalOrder(Action.CANCEL, event);
    words[offset + PRICE] = event.orderPrice;
    words[offset + REMAINDER] = event.remainingQuantity;
    words[offset + EARLIER_REMAINDER] = event.remainingQuantity;
  }

  private void writeReplaceOrContinuation(int category, Event event) {
    long kind = EventKinds.createKind(category, event);
    writeEnteringOrder(EventKinds.addOrderSide(kind, event.getSide()), event);
    writeOriginalOrder(Action.REPLACE, event);
  }

  private void writeRejection(Event event) {
    OrderRequest request = event.request;
    long kind = EventKinds.createKind(EventKinds.REJECTED, event);
    writeRequest(
        EventKinds.addRejection(kind, event.getReason(), event.namesEarlierDay()), request);
    if (request.hasOriginalId()) {
      writeOriginalId(EventKinds.createKind(EventKinds.NAMED_ID), request);
    }
    if (request.hasTerms()) {
      rejectedPriceColumn.addValue(request.getPrice());
      rejectedQuantityColumn.addValue(request.getQuantity());
    }
  }

  private void writeEnteringOrder(long kind, Event event) {
    int offset = writeRequest(kind, event.request);
    long[] target = words;
    target[offset + PRICE] = event.orderPrice;
    target[offset + ORDER_SEQUENCE] = event.orderSequence;
    target[offset + REMAINDER] = event.remainingQuantity;
    target[offset + QUANTITY] = event.request.getQuantity();
    target[offset + FILL_COUNT] = 0;
    enteringOffset = offset;
  }

  /** Returns the offset of the new row, as the methods below do. */
  private int writeOriginalOrder(Action action, Event event) {
    long age = event.sequence - event.orderSequence;
    long kind = EventKinds.createReference(action, event.getSide().getCode(), age);
    int offset = writeOriginalId(kind, event.request);
    words[offset + ORDER_SEQUENCE] = event.orderSequence;
    filledQuantityColumn.addValue(event.filledQuantity);
    return offset;
  }

  private int writeOriginalId(long kind, OrderRequest request) {
    return writeKeyRow(kind, request.getFirm(), request, request.getOriginalClientOrderId());
  }

  private int writeRequest(long kind, OrderRequest request) {
    return writeKeyRow(kind, request.getFirm(), request, request.getClientOrderId());
  }

  private int writeKeyRow(long kind, int firm, OrderRequest request, ClientOrderId id) {
    long idWord = ids.storeId(id);
    int offset = startRow(kind);
    words[offset + FIRM_AND_INSTRUMENT] =
        ((long) request.getInstrumentId() << Integer.SIZE) | Integer.toUnsignedLong(firm);
    words[offset + ID] = idWord;
    return offset;
  }

  private int startRow(long kind) {
    int offset = endRow++ * ROW_WORDS;
    words[offset + KIND] = kind;
    return offset;
  }

  private ColumnWriter addColumn(BlockColumn column) {
    return columns.computeIfAbsent(column, _ -> new ColumnWriter());
  }
}
