package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.column.IdWords;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The open block, as rows of plain words that {@link BlockPacker} later packs. A <i>head</i> is an
 * event with the fills and the expiry that follow it. A <i>reference</i> is the resting order that
 * a fill, a cancellation, a replace or a continuation names. Heads fill the array from its start,
 * and references from its end. Not thread-safe.
 */
final class EventRows implements BlockEncoder {
  // Each row states an order as its events leave it, unless its sequence is NO_SEQUENCE.
  static final int ORDER_SEQUENCE = 0;
  // Above the firm, a head has its instrument and a reference the fields below.
  static final int FIRM = 1;
  static final int ID = 2;
  static final int PRICE = 3;
  static final int REMAINDER = 4;
  // What a request asked for, the count of a mass cancel, or what a reference took of its order.
  static final int QUANTITY = 5;
  // The last word of a head, of a fill and of any other reference.
  static final int KIND = 6;
  static final int FILL_SEQUENCE = 6;
  static final int FILLED_QUANTITY = 6;
  static final int ROW_WORDS = 7;

  /** The first row is a sentinel that states no order. */
  static final int FIRST_HEAD_ROW = ROW_WORDS;

  static final int SIDE_SHIFT = 32;
  static final long CANCELLATION_FLAG = 1L << 33;
  // Of a replace, a continuation or an auction's buyer, which has no price and no remainder.
  static final long REENTRY_FLAG = 1L << 34;
  static final int ORDER_INDEX_SHIFT = 36;
  static final int HEAD_SHIFT = 48;

  // Each change of the epoch or time has these words.
  static final int FIRST_HEAD = 0;
  static final int EPOCH = 1;
  static final int TIME = 2;
  static final int CLOCK_WORDS = 3;

  private static final long NO_SEQUENCE = Long.MIN_VALUE;
  private static final int INITIAL_ROW_COUNT = 16;

  final IdWords ids = new IdWords();
  final ExtensionRows extensions = new ExtensionRows();
  // The index and the amount of each fill that is less than both orders' remainders.
  final LongArrayList shortfalls = new LongArrayList();
  // The content of each bust and transfer, in event order.
  final ByteWriter trailer = new ByteWriter(0);
  long[] words;
  long[] clocks = new long[INITIAL_ROW_COUNT * CLOCK_WORDS];
  int clockCount;
  long firstSequence;
  long earlierFillCount;

  private final int version;
  // The offsets of the last rows.
  private int headRow;
  private int referenceRow;
  private int headCount;
  private long headSequence;
  private long epoch;
  private long timeUs;
  // The last result of copyBlock, which several readers may want before the next event.
  private byte @Nullable [] packedBlock;
  private int packedRevision;

  /** {@code version} is at least {@link EventFormat#MASKED_VERSION}. */
  EventRows(int version) {
    this(version, INITIAL_ROW_COUNT);
  }

  private EventRows(int version, int rowCount) {
    this.version = version;
    words = new long[rowCount * ROW_WORDS];
    words[ORDER_SEQUENCE] = NO_SEQUENCE;
  }

  /** Returns empty rows with room for a slightly larger block. */
  EventRows createSuccessor() {
    int rowCount = headCount + getReferenceCount();
    return new EventRows(version, rowCount + rowCount / 16 + INITIAL_ROW_COUNT);
  }

  int getHeadCount() {
    return headCount;
  }

  int getReferenceCount() {
    return (words.length - referenceRow) / ROW_WORDS;
  }

  /** Returns the offset in {@code words} of the reference with {@code index}. */
  static int getReferenceRow(long[] words, int index) {
    return words.length - (index + 1) * ROW_WORDS;
  }

  @Override
  public int getVersion() {
    return version;
  }

  @Override
  public void startBlock(long sequence, long fillCount) {
    firstSequence = sequence;
    earlierFillCount = fillCount;
    headRow = 0;
    referenceRow = words.length;
    headCount = 0;
    clockCount = 0;
    epoch = 0;
    timeUs = 0;
    packedBlock = null;
    ids.clear();
    extensions.clear();
    shortfalls.clear();
    trailer.clear();
  }

  @Override
  public byte[] copyBlock() {
    // Every event raises it: an expiry adds no row, but is the last event of its head.
    int revision =
        2 * (headCount + getReferenceCount())
            + (EventKinds.hasExpiry(words[headRow + KIND]) ? 1 : 0);
    if (packedBlock == null || packedRevision != revision) {
      packedBlock = BlockPacker.packBlock(this);
      packedRevision = revision;
    }
    return packedBlock;
  }

  @Override
  public boolean mightHaveRequest(int firm, ClientOrderId id) {
    for (int row = FIRST_HEAD_ROW; row <= headRow; row += ROW_WORDS) {
      if ((int) words[row + FIRM] == firm && ids.isWordOf(words[row + ID], id)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void writeEvent(Event event) {
    switch (event.getType()) {
      case ACCEPTED -> writeAccepted(event);
      case FILL -> writeFill(event);
      case AUCTION_FILL -> writeAuctionFill(event);
      case EXPIRED -> writeExpiry(event);
      case BUST -> {
        addHead(EventKinds.createBustKind(), 0, IdWords.EMPTY, event);
        event.getBust().writeTo(trailer);
      }
      case TRANSFER -> {
        addHead(EventKinds.createTransferKind(), 0, IdWords.EMPTY, event);
        event.getTransfer().writeTo(trailer);
      }
      case CANCELLED ->
          writeOrderChange(EventKinds.createCancellationKind(event), CANCELLATION_FLAG, event);
      case REPLACED ->
          writeOrderChange(EventKinds.createKind(EventKinds.REQUEST, event), REENTRY_FLAG, event);
      case CONTINUATION ->
          writeOrderChange(
              EventKinds.createKind(EventKinds.CONTINUATION, event), REENTRY_FLAG, event);
      case REJECTED -> writeRejection(event);
      case MASS_CANCELLED -> {
        writeRequest(EventKinds.createKind(EventKinds.REQUEST, event), event);
        words[headRow + QUANTITY] = event.cancelledOrderCount;
      }
      case PADDING -> addHead(EventKinds.createKind(EventKinds.PADDING), 0, IdWords.EMPTY, event);
      case GAP -> addHead(EventKinds.createKind(EventKinds.GAP), 0, IdWords.EMPTY, event);
    }
  }

  @Override
  public void writeAccepted(Event event) {
    writeRequest(EventKinds.createKind(EventKinds.REQUEST, event), event);
    setEnteringOrder(event);
  }

  @Override
  public void writeFill(Event event) {
    long passiveRemainder = event.passiveRemainingQuantity;
    if (Math.min(event.remainingQuantity, passiveRemainder) != 0) {
      shortfalls.addLong(getReferenceCount());
      shortfalls.addLong(Math.min(event.remainingQuantity, passiveRemainder));
    }
    long id = ids.storeId(event.passiveClientOrderId);
    long side = (event.getSideCode() ^ 1L) << SIDE_SHIFT;
    int row = addReference(side, event.passiveFirm, event.passiveOrderSequence, id);
    long[] target = words;
    target[row + PRICE] = event.fillPrice;
    target[row + REMAINDER] = passiveRemainder;
    target[row + QUANTITY] = event.fillQuantity;
    target[row + FILL_SEQUENCE] = event.fillSequence;
    target[headRow + REMAINDER] = event.remainingQuantity;
    target[headRow + KIND] += EventKinds.ONE_FILL;
  }

  @Override
  public void writeExpiry(Event event) {
    words[headRow + KIND] = EventKinds.addExpiry(words[headRow + KIND], event.getCancelCause());
  }

  long estimateHeapBytes() {
    return (long) words.length * Long.BYTES + ids.estimateHeapBytes();
  }

  private void setEnteringOrder(Event event) {
    words[headRow + ORDER_SEQUENCE] = event.orderSequence;
    words[headRow + REMAINDER] = event.remainingQuantity;
  }

  private void writeOrderChange(long kind, long flag, Event event) {
    OrderRequest request = event.request;
    writeRequest(EventKinds.addOrderSide(kind, event.getSide()), event);
    if (flag == REENTRY_FLAG) {
      setEnteringOrder(event);
    }
    long id = ids.storeId(request.getOriginalClientOrderId());
    long flags = flag | ((long) event.getSideCode() << SIDE_SHIFT);
    int row = addReference(flags, request.getFirm(), event.orderSequence, id);
    long[] target = words;
    target[row + PRICE] = event.orderPrice;
    target[row + REMAINDER] = 0;
    target[row + QUANTITY] = event.remainingQuantity;
    target[row + FILLED_QUANTITY] = event.filledQuantity;
  }

  /** The head has no ID, and the buyer's remainder as its quantity. It names the buyer first. */
  private void writeAuctionFill(Event event) {
    OrderRequest buyer = event.request;
    addHead(EventKinds.createKind(EventKinds.AUCTION_FILL), packFirm(buyer), IdWords.EMPTY, event);
    words[headRow + PRICE] = 0;
    words[headRow + QUANTITY] = event.remainingQuantity + event.fillQuantity;
    long id = ids.storeId(buyer.getClientOrderId());
    int row = addReference(REENTRY_FLAG, buyer.getFirm(), event.orderSequence, id);
    words[row + FILLED_QUANTITY] = 0;
    writeFill(event);
  }

  /** The original ID gets a head of its own, since lookups scan only the IDs of heads. */
  private void writeRejection(Event event) {
    writeRequest(EventKinds.createRejectionKind(event), event);
    OrderRequest request = event.request;
    if (request.hasOriginalId()) {
      long id = ids.storeId(request.getOriginalClientOrderId());
      addHead(EventKinds.createKind(EventKinds.ORIGINAL_ID), packFirm(request), id, event);
    }
  }

  private void writeRequest(long kind, Event event) {
    OrderRequest request = event.request;
    addHead(kind, packFirm(request), ids.storeId(request.getClientOrderId()), event);
    words[headRow + PRICE] = request.getPrice();
    words[headRow + QUANTITY] = request.getQuantity();
    if (request.hasExtension()) {
      extensions.addExtension(request);
    }
  }

  static long packFirm(OrderRequest request) {
    return ((long) request.getInstrumentId() << Integer.SIZE)
        | Integer.toUnsignedLong(request.getFirm());
  }

  private void addHead(long kind, long firmAndInstrument, long id, Event event) {
    if (event.timeUs != timeUs || event.epoch != epoch) {
      addClock(event);
    }
    ensureRowCapacity();
    headCount++;
    headSequence = event.sequence;
    int row = headRow + ROW_WORDS;
    headRow = row;
    long[] target = words;
    target[row + ORDER_SEQUENCE] = NO_SEQUENCE;
    target[row + KIND] = kind;
    target[row + FIRM] = firmAndInstrument;
    target[row + ID] = id;
  }

  private int addReference(long flags, int firm, long orderSequence, long id) {
    ensureRowCapacity();
    int row = referenceRow - ROW_WORDS;
    referenceRow = row;
    long orderIndex = OrderIndexes.computeIndex(orderSequence, firstSequence, headSequence);
    long[] target = words;
    target[row + ORDER_SEQUENCE] = orderSequence;
    target[row + FIRM] =
        ((headCount - 1L) << HEAD_SHIFT)
            | (orderIndex << ORDER_INDEX_SHIFT)
            | flags
            | Integer.toUnsignedLong(firm);
    target[row + ID] = id;
    return row;
  }

  private void ensureRowCapacity() {
    if (headRow + ROW_WORDS == referenceRow) {
      growWords();
    }
  }

  private void growWords() {
    int oldLength = words.length;
    int addedCount = oldLength / ROW_WORDS / 2 * ROW_WORDS;
    words = Arrays.copyOf(words, oldLength + addedCount);
    System.arraycopy(
        words, referenceRow, words, referenceRow + addedCount, oldLength - referenceRow);
    referenceRow += addedCount;
  }

  private void addClock(Event event) {
    epoch = event.epoch;
    timeUs = event.timeUs;
    int row = clockCount++ * CLOCK_WORDS;
    if (row == clocks.length) {
      clocks = Arrays.copyOf(clocks, 2 * row);
    }
    clocks[row + FIRST_HEAD] = headCount;
    clocks[row + EPOCH] = epoch;
    clocks[row + TIME] = timeUs;
  }
}
