package com.rivanne.history;

import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.SplitTransfer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.column.KeyList;
import com.rivanne.history.column.WordReader;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Side;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Decodes the events that {@link BlockPacker} packed. Not thread-safe. */
final class BlockUnpacker implements EventDecoder.Body {
  private static final ThreadLocal<BlockUnpacker> FINDERS =
      ThreadLocal.withInitial(() -> new BlockUnpacker(new Event()));

  private final HeadReader heads = new HeadReader();
  private final ReferenceReader references = new ReferenceReader(heads);
  private final ClockField clockHead = new ClockField();
  private final ClockField clockEpoch = new ClockField();
  private final ClockField clockTime = new ClockField();
  private final ClientOrderId soughtId = new ClientOrderId();
  private final IntArrayList foundHeads = new IntArrayList();
  private Event event;
  private ByteReader trailer = new ByteReader();
  // The current head, and its events that have not been read.
  private long kind;
  private int pendingFillCount;
  private boolean expiryPending;
  // False while a search skips events.
  private boolean loadsIds = true;

  private BlockUnpacker(Event event) {
    this.event = event;
  }

  /**
   * {@code block} is positioned after its header, here and below.
   *
   * @param spare an unpacker that is no longer used, whose buffers serve this block
   */
  static BlockUnpacker openBlock(
      ByteReader block, long firstSequence, Event event, @Nullable BlockUnpacker spare) {
    BlockUnpacker unpacker = spare == null ? new BlockUnpacker(event) : spare;
    unpacker.event = event;
    unpacker.pendingFillCount = 0;
    unpacker.expiryPending = false;
    unpacker.heads.readKeys(block);
    unpacker.heads.readColumns(block, firstSequence);
    unpacker.references.readColumns(block, firstSequence);
    unpacker.clockHead.readColumn(block);
    unpacker.clockEpoch.readColumn(block);
    unpacker.clockTime.readColumn(block);
    unpacker.trailer = block;
    return unpacker;
  }

  /** Tests the firms of the block's requests, and of the orders that they name or fill. */
  static boolean listsFirm(ByteReader block, long firstSequence, IntPredicate condition) {
    HeadReader heads = FINDERS.get().heads;
    heads.readKeys(block);
    int headKeyCount = heads.keys.getCount();
    if (hasFirm(heads.keys, 0, condition)) {
      return true;
    }
    heads.readColumns(block, firstSequence);
    heads.keys.readPart(block);
    return hasFirm(heads.keys, headKeyCount, condition);
  }

  private static boolean hasFirm(KeyList keys, int firstIndex, IntPredicate condition) {
    for (int index = firstIndex; index < keys.getCount(); index++) {
      if (condition.test(keys.getFirm(index))) {
        return true;
      }
    }
    return false;
  }

  /** Tests the IDs of {@code firm} that the block's requests have, or that rejected ones name. */
  static boolean listsId(ByteReader block, int firm, Predicate<ClientOrderId> condition) {
    BlockUnpacker finder = FINDERS.get();
    IntArrayList firmHeads = finder.heads.keys.readFirmKeys(block, firm);
    for (int index = 0; index < firmHeads.size(); index++) {
      if (finder.testId(firmHeads.getInt(index), condition)) {
        return true;
      }
    }
    return false;
  }

  /** See {@link EventDecoder#visitRequests}. */
  static void visitRequests(
      ByteReader block,
      long firstSequence,
      int firm,
      Predicate<ClientOrderId> condition,
      Predicate<Event> visitor) {
    BlockUnpacker finder = FINDERS.get();
    if (finder.findHeads(block, firm, condition)) {
      finder.visitFoundHeads(block, firstSequence, visitor);
    }
  }

  /** See {@link EventDecoder#visitKeys}. */
  static void visitKeys(ByteReader block, long firstSequence, EventDecoder.KeyVisitor visitor) {
    BlockUnpacker finder = FINDERS.get();
    HeadReader heads = finder.heads;
    heads.readKeys(block);
    heads.readColumns(block, firstSequence);
    for (int head = 0; head < heads.getHeadCount(); head++) {
      int firm = heads.keys.getFirm(head);
      if (visitor.mightSelectFirm(firm)) {
        heads.keys.loadId(head, finder.soughtId);
        visitor.visitKey(firm, heads.getInstrumentId(head), finder.soughtId);
      }
    }
  }

  private boolean findHeads(ByteReader block, int firm, Predicate<ClientOrderId> condition) {
    IntArrayList firmHeads = heads.keys.readFirmKeys(block, firm);
    foundHeads.clear();
    for (int index = 0; index < firmHeads.size(); index++) {
      if (testId(firmHeads.getInt(index), condition)) {
        foundHeads.addInt(firmHeads.getInt(index));
      }
    }
    return !foundHeads.isEmpty();
  }

  private boolean testId(int head, Predicate<ClientOrderId> condition) {
    heads.keys.loadId(head, soughtId);
    return condition.test(soughtId);
  }

  /** Follows the references only if a found request has one. */
  private void visitFoundHeads(ByteReader block, long firstSequence, Predicate<Event> visitor) {
    heads.readColumns(block, firstSequence);
    boolean followsReferences = false;
    for (int index = 0; index < foundHeads.size(); index++) {
      followsReferences |= EventKinds.namesOrder(heads.getKind(foundHeads.getInt(index)));
    }
    if (followsReferences) {
      references.readColumns(block, firstSequence);
    }
    pendingFillCount = 0;
    for (int index = 0; index < foundHeads.size(); index++) {
      int head = foundHeads.getInt(index);
      head -= EventKinds.getCategory(heads.getKind(head)) == EventKinds.ORIGINAL_ID ? 1 : 0;
      if (head <= heads.getHead()) {
        continue;
      }
      if (followsReferences) {
        readThroughHead(head);
      } else {
        while (heads.getHead() < head) {
          kind = heads.readHead();
        }
        loadsIds = true;
        event.sequence = heads.getSequence();
        event.setType(loadHead());
      }
      if (event.getType().startsRequest() && !visitor.test(event)) {
        return;
      }
    }
  }

  private void readThroughHead(int lastHead) {
    while (heads.getHead() < lastHead) {
      loadsIds = false;
      while (pendingFillCount > 0) {
        readFill();
      }
      loadsIds = heads.getHead() + 1 == lastHead;
      readHead();
    }
  }

  @Override
  public boolean readEvent(long sequence) {
    if (pendingFillCount > 0) {
      readFill();
    } else if (expiryPending) {
      expiryPending = false;
      event.lateRequestDay = 0;
      event.setCancelCause(EventKinds.getExpiryCause(kind));
      event.setType(EventType.EXPIRED);
    } else if (heads.getHead() + 1 == heads.getHeadCount()) {
      return false;
    } else {
      if (heads.getHead() + 1 == clockHead.value) {
        clockHead.readValue();
        event.epoch = clockEpoch.readValue();
        event.timeUs = clockTime.readValue();
      }
      readHead();
      if (EventKinds.isBust(kind)) {
        expiryPending = false;
        event.setType(EventType.BUST);
        event.addBust(Bust.readFrom(trailer));
      } else if (EventKinds.isTransfer(kind)) {
        event.setType(EventType.TRANSFER);
        event.addTransfer(SplitTransfer.readFrom(trailer));
      }
    }
    event.sequence = sequence;
    return true;
  }

  private void readHead() {
    kind = heads.readHead();
    event.sequence = heads.getSequence();
    pendingFillCount = EventKinds.getFillCount(kind);
    expiryPending = EventKinds.hasExpiry(kind);
    if (EventKinds.namesOrder(kind)) {
      loadRequest();
      if (EventKinds.getCategory(kind) == EventKinds.AUCTION_FILL) {
        readAuctionFill();
      } else {
        event.setType(EventKinds.isReentry(kind) ? readReentry() : readCancellation());
      }
      return;
    }
    if (EventKinds.isNewOrder(kind)) {
      references.addNewOrder();
    }
    event.setType(loadHead());
  }

  /** Loads a head that names no order. */
  private EventType loadHead() {
    int category = EventKinds.getCategory(kind);
    if (category == EventKinds.PADDING || category == EventKinds.GAP) {
      event.lateRequestDay = 0;
      event.clearResult();
      return category == EventKinds.GAP ? EventType.GAP : EventType.PADDING;
    }
    loadRequest();
    if (EventKinds.isNewOrder(kind)) {
      event.setEnteringOrder(heads.getSequence(), event.request.getSide(), 0);
      return EventType.ACCEPTED;
    }
    if (category == EventKinds.REJECTED) {
      EventKinds.loadRejection(kind, event);
      if (event.request.hasOriginalId()) {
        heads.readHead();
        loadId(heads.getHead(), event.request.getOriginalClientOrderId());
      }
      return EventType.REJECTED;
    }
    if (category != EventKinds.REQUEST || EventKinds.getAction(kind) != Action.MASS_CANCEL) {
      throw new MalformedDataException(
          "unknown event kind " + kind + " at sequence " + heads.getSequence());
    }
    event.clearResult();
    event.cancelledOrderCount = (int) heads.getQuantity();
    return EventType.MASS_CANCELLED;
  }

  private void loadRequest() {
    heads.loadRequest(event);
    loadId(heads.getHead(), event.request.getClientOrderId());
  }

  private void loadId(int order, ClientOrderId target) {
    if (loadsIds) {
      heads.keys.loadId(order, target);
    }
  }

  private EventType readCancellation() {
    int sideCode = EventKinds.getOrderSideCode(kind);
    int order = references.readRestingOrder(EventKinds.getSlot(kind), sideCode);
    loadId(order, event.request.getOriginalClientOrderId());
    event.setCancelCause(EventKinds.getCancelCause(kind));
    event.setOrder(
        references.getSequence(order),
        Side.fromCode(sideCode),
        references.getPrice(order),
        references.readFilledQuantity(),
        references.cancelOrder(order));
    return EventType.CANCELLED;
  }

  private EventType readReentry() {
    int order = references.readReenteringOrder();
    OrderRequest request = event.request;
    loadId(order, request.getOriginalClientOrderId());
    event.setEnteringOrder(
        references.getSequence(order),
        Side.fromCode(EventKinds.getOrderSideCode(kind)),
        references.readFilledQuantity());
    references.addHeadOrder(event.orderSequence, event.remainingQuantity);
    if (EventKinds.getCategory(kind) == EventKinds.CONTINUATION) {
      return EventType.CONTINUATION;
    }
    event.setCancelCause(CancelCause.REQUESTED);
    return EventType.REPLACED;
  }

  private void readAuctionFill() {
    int buyer = references.readReenteringOrder();
    loadId(buyer, event.request.getClientOrderId());
    event.setOrder(
        references.getSequence(buyer),
        Side.BUY,
        0,
        references.readFilledQuantity(),
        heads.getQuantity());
    readFill();
    event.setType(EventType.AUCTION_FILL);
  }

  private void readFill() {
    pendingFillCount--;
    int order = references.readFill(EventKinds.getSlot(kind), event.getSideCode() ^ 1, event);
    loadId(order, event.passiveClientOrderId);
    event.lateRequestDay = 0;
    event.setType(EventType.FILL);
  }

  /** One field of the clock's changes. After the last change, its value stays. */
  private static final class ClockField {
    private final WordReader changes = new WordReader();
    private long value;

    void readColumn(ByteReader block) {
      value = block.readSignedVarLong();
      changes.readColumn(block);
    }

    long readValue() {
      long current = value;
      value += changes.readWordOr(0);
      return current;
    }
  }
}
