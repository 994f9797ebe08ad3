package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.history.column.IdColumnSearch;
import com.rivanne.history.column.IdColumns;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import java.util.function.Predicate;

/**
 * Finds requests in a packed block by their IDs. Unlike {@link LegacyBlockUnpacker}, it follows
 * only the sequences, links and prices of the events before them, and counts their other values.
 * Each thread has one instance.
 */
final class LegacyRequestFinder {
  private static final ThreadLocal<LegacyRequestFinder> FINDERS =
      ThreadLocal.withInitial(LegacyRequestFinder::new);

  private final IdColumnSearch idSearch = new IdColumnSearch();
  private final ClientOrderId foundId = new ClientOrderId();
  private final LegacyInstrumentSlots slots = new LegacyInstrumentSlots();
  // An order's ID is an index into the used IDs, or the complement of one into the earlier orders'.
  private final LegacyKnownOrders orders = new LegacyKnownOrders(0);
  private final LegacyPackedColumns columns = new LegacyPackedColumns(slots, orders);
  private final Event event = new Event();
  private ByteReader block = new ByteReader();
  private int usedIdsOffset;
  private int earlierIdsOffset;
  private long sequence;
  // The values that the events so far have in the lists and columns that are read on demand.
  private int usedIdCount;
  private int earlierIdCount;
  private int quantityCount;
  private int extensionCount;
  // Of the last request.
  private int ownIdIndex;
  private long originalIdIndex;
  private long orderSequence;
  private long price;
  private long rejectedQuantity;

  private LegacyRequestFinder() {}

  /** See {@link EventDecoder#visitRequests}. {@code block} is positioned after its header. */
  static void visitRequests(
      ByteReader block,
      long firstSequence,
      int firm,
      Predicate<ClientOrderId> condition,
      Predicate<Event> visitor) {
    LegacyRequestFinder finder = FINDERS.get().wrapBlock(block);
    int index = finder.findUsedId(firm, 0, condition);
    if (index != IdColumnSearch.NOT_FOUND) {
      finder.openColumns(firstSequence);
    }
    while (index != IdColumnSearch.NOT_FOUND) {
      long kind = finder.readEventsThrough(index);
      if (EventKinds.getCategory(kind) != EventKinds.CONTINUATION
          && !visitor.test(finder.loadRequest(kind, firm, index))) {
        return;
      }
      index = finder.findUsedId(firm, finder.usedIdCount, condition);
    }
  }

  /** Tests the IDs of {@code firm} that the block's requests have, or that rejected ones name. */
  static boolean listsId(ByteReader block, int firm, Predicate<ClientOrderId> condition) {
    return FINDERS.get().wrapBlock(block).findUsedId(firm, 0, condition)
        != IdColumnSearch.NOT_FOUND;
  }

  private LegacyRequestFinder wrapBlock(ByteReader source) {
    block = source;
    usedIdsOffset = source.getPosition();
    return this;
  }

  private int findUsedId(int firm, int fromIndex, Predicate<ClientOrderId> condition) {
    return idSearch.findId(readIdColumns(usedIdsOffset), firm, fromIndex, condition, foundId);
  }

  private IdColumns readIdColumns(int offset) {
    block.setPosition(offset);
    return IdColumns.readFrom(block);
  }

  /** {@link #block} is positioned after the used IDs. */
  private void openColumns(long firstSequence) {
    earlierIdsOffset = block.getPosition();
    readIdColumns(earlierIdsOffset);
    block.readVarInt();
    columns.openColumns(block);
    slots.clear();
    orders.clear();
    sequence = firstSequence;
    usedIdCount = 0;
    earlierIdCount = 0;
    quantityCount = 0;
    extensionCount = 0;
  }

  /** Returns the kind of the event that has the used ID at {@code idIndex}. */
  private long readEventsThrough(int idIndex) {
    long kind = 0;
    while (usedIdCount <= idIndex) {
      event.sequence = sequence;
      kind = columns.readValue(LegacyBlockColumn.KIND);
      extensionCount += EventKinds.countExtensions(kind);
      if (EventKinds.isNewOrder(kind)) {
        readKey();
        orderSequence = sequence++;
        readEnteringOrder(kind);
      } else {
        readOtherEvent(kind);
      }
    }
    return kind;
  }

  private void readOtherEvent(long kind) {
    int category = EventKinds.getCategory(kind);
    if (category == EventKinds.EXPIRED
        || category == EventKinds.PADDING
        || category == EventKinds.GAP) {
      sequence += category == EventKinds.GAP ? EventType.GAP.getSequenceCount() : 1;
      return;
    }
    readKey();
    price = Prices.NONE;
    rejectedQuantity = 0;
    Action action = EventKinds.getAction(kind);
    if (category == EventKinds.REJECTED) {
      readRejection(action);
    } else if (action == Action.CANCEL) {
      setNamedOrder(readRestingOrder(EventKinds.getOrderSideCode(kind)));
    } else if (action == Action.MASS_CANCEL) {
      rejectedQuantity = columns.readValue(LegacyBlockColumn.REJECTED_QUANTITY);
    } else {
      readReplaceOrContinuation(kind);
      return;
    }
    sequence++;
  }

  private void readKey() {
    columns.readInstrument();
    ownIdIndex = usedIdCount++;
  }

  private void readRejection(Action action) {
    if (action == Action.CANCEL || action == Action.REPLACE) {
      originalIdIndex = usedIdCount++;
    }
    if (action == Action.NEW || action == Action.REPLACE) {
      price = columns.readValue(LegacyBlockColumn.REJECTED_PRICE);
      rejectedQuantity = columns.readValue(LegacyBlockColumn.REJECTED_QUANTITY);
    }
  }

  private void readReplaceOrContinuation(long kind) {
    int order = columns.readLink(EventKinds.getOrderSideCode(kind));
    if (order == LegacyKnownOrders.NONE) {
      orderSequence = sequence - columns.readValue(LegacyBlockColumn.EARLIER_ORDER_AGE);
      originalIdIndex = ~earlierIdCount++;
    } else {
      setNamedOrder(order);
    }
    sequence += EventKinds.getCategory(kind) == EventKinds.REQUEST ? 1 : 0;
    readEnteringOrder(kind);
  }

  private void setNamedOrder(int order) {
    orderSequence = orders.getSequence(order);
    originalIdIndex = orders.getId(order);
  }

  private void readEnteringOrder(long kind) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    price = columns.readOrderPrice(kind);
    quantityCount++;
    for (long fillCount = columns.readValue(LegacyBlockColumn.FILL_COUNT);
        fillCount > 0;
        fillCount--) {
      int order = readRestingOrder(sideCode ^ 1);
      slots.setLastFill(0, orders.getPrice(order), sideCode ^ 1, order);
      sequence += EventType.FILL.getSequenceCount();
    }
    if (EventKinds.canRest(kind)) {
      orders.addOrder(orderSequence, 0, ownIdIndex, price, 0);
    }
  }

  private int readRestingOrder(int sideCode) {
    int order = columns.readLink(sideCode);
    return order != LegacyKnownOrders.NONE
        ? order
        : orders.addOrder(
            sequence - columns.readValue(LegacyBlockColumn.EARLIER_ORDER_AGE),
            0,
            ~earlierIdCount++,
            columns.readPrice(LegacyBlockColumn.EARLIER_ORDER_PRICE, sideCode),
            0);
  }

  private Event loadRequest(long kind, int firm, int foundIndex) {
    OrderRequest request = event.request;
    EventKinds.loadRequest(kind, event);
    if (EventKinds.countExtensions(kind) > 0) {
      columns.readExtensionAt(extensionCount - 1, request);
    }
    request.setFirm(firm).setInstrumentId(slots.getInstrumentId()).setPrice(price).setQuantity(0);
    loadId(firm, ownIdIndex, foundIndex, request.getClientOrderId());
    request.getOriginalClientOrderId().clear();
    if (request.hasOriginalId()) {
      loadId(firm, (int) originalIdIndex, foundIndex, request.getOriginalClientOrderId());
    }
    event.clearResult();
    if (EventKinds.getCategory(kind) == EventKinds.REJECTED) {
      event.setType(EventType.REJECTED);
      EventKinds.loadRejection(kind, event);
      request.setQuantity(rejectedQuantity);
    } else if (request.getAction() == Action.MASS_CANCEL) {
      event.setType(EventType.MASS_CANCELLED);
      event.cancelledOrderCount = (int) rejectedQuantity;
    } else if (request.getAction() == Action.CANCEL) {
      event.setType(EventType.CANCELLED);
      event.orderSequence = orderSequence;
    } else {
      event.setType(request.hasOriginalId() ? EventType.REPLACED : EventType.ACCEPTED);
      event.orderSequence = orderSequence;
      request.setQuantity(columns.readValueAt(LegacyBlockColumn.QUANTITY, quantityCount - 1));
    }
    return event;
  }

  private void loadId(int firm, int index, int foundIndex, ClientOrderId target) {
    if (index == foundIndex) {
      target.copyFrom(foundId);
    } else {
      IdColumns list = readIdColumns(index < 0 ? earlierIdsOffset : usedIdsOffset);
      idSearch.findId(list, firm, index < 0 ? ~index : index, _ -> true, target);
    }
  }
}
