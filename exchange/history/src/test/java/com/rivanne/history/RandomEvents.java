package com.rivanne.history;

import com.rivanne.history.column.RandomUuids;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Generates the events of one block, of every type. Now and then a resting order changes without an
 * event, or a value is extreme, which no encoder may hide.
 */
final class RandomEvents {
  private static final int MAX_FILL_COUNT = 5;

  final long firstSequence;

  private final RandomGenerator random;
  private final Consumer<Event> sink;
  private final RandomUuids uuids;
  private final Event event = new Event();
  private final List<Order> orders = new ArrayList<>();
  private final int anomalyPeriod;
  private final int instrumentCount;
  private long lastFillSequence;
  private long nextSequence;
  private int sequenceCount;

  private static final class Order {
    ClientOrderId id = new ClientOrderId();
    long sequence;
    int firm;
    long price;
    long remainder;
  }

  RandomEvents(long seed, boolean hasUuids, Consumer<Event> sink) {
    uuids = hasUuids ? new RandomUuids(seed) : null;
    random = new SplittableRandom(seed);
    this.sink = sink;
    firstSequence = 5000 + (random.nextLong() >>> random.nextInt(20, 64));
    nextSequence = firstSequence;
    anomalyPeriod = 2 << random.nextInt(10);
    instrumentCount = 1 << random.nextInt(12);
    for (int count = random.nextInt(1, 50); count > 0; count--) {
      // Many of these share their index.
      addOrder(firstSequence - 1 - 512L * random.nextInt(9), createFirm(), createId());
    }
  }

  void generateBlock() {
    int endCount = random.nextBoolean() ? 1010 : random.nextInt(1010);
    int typeCount = random.nextInt(1, 12);
    int firstType = random.nextInt(11);
    while (sequenceCount < endCount) {
      if (random.nextInt(20) == 0) {
        event.epoch += random.nextInt(2);
        event.timeUs = isAnomaly() ? random.nextLong() >>> 2 : event.timeUs + random.nextInt(900);
      }
      switch ((firstType + random.nextInt(typeCount)) % 11) {
        case 0 -> emitRejection();
        case 1 -> emitCancellation();
        case 2 -> emitReentry(EventType.REPLACED);
        case 3 -> emitAuctionFill();
        case 4 -> emitRareEvent();
        default -> emitNewOrder();
      }
    }
  }

  private void emitNewOrder() {
    startRequest(Action.NEW, createFirm());
    event.setEnteringOrder(nextSequence, event.request.getSide(), 0);
    emitEvent(EventType.ACCEPTED);
    finishOrder(
        addOrder(event.sequence, event.request.getFirm(), event.request.getClientOrderId()));
  }

  private void emitReentry(EventType type) {
    Order order = pickOrder(-1);
    startRequest(Action.REPLACE, order.firm).getOriginalClientOrderId().copyFrom(order.id);
    event.setEnteringOrder(order.sequence, Side.fromCode(random.nextInt(2)), random.nextInt(3));
    emitEvent(type);
    order.id = new ClientOrderId().copyFrom(event.request.getClientOrderId());
    finishOrder(order);
    if (type == EventType.CONTINUATION) {
      emitNewOrder();
    }
  }

  private void finishOrder(Order order) {
    for (int count = random.nextInt(-MAX_FILL_COUNT, MAX_FILL_COUNT); count > 0; count--) {
      if (event.remainingQuantity > 0) {
        setFill();
        emitEvent(EventType.FILL);
      }
    }
    if (random.nextInt(5) == 0) {
      event.setCancelCause(CancelCause.fromCode(random.nextInt(9)));
      emitEvent(EventType.EXPIRED);
    }
    order.price = event.orderPrice;
    order.remainder = Math.max(1, event.remainingQuantity);
  }

  private void setFill() {
    Order order = pickOrder(event.orderSequence);
    long maxQuantity = Math.min(event.remainingQuantity, order.remainder);
    event.addFill(isAnomaly() ? 1 : maxQuantity);
    lastFillSequence = isAnomaly() ? createAmount() - 1 : lastFillSequence + 1;
    event.fillSequence = lastFillSequence;
    event.fillPrice = order.price;
    event.passiveOrderSequence = order.sequence;
    event.passiveFirm = order.firm;
    event.passiveClientOrderId.copyFrom(order.id);
    event.passiveRemainingQuantity = order.remainder - event.fillQuantity;
    order.remainder = Math.max(1, event.passiveRemainingQuantity);
  }

  private void emitAuctionFill() {
    Order buyer = pickOrder(-1);
    event.request.getClientOrderId().copyFrom(buyer.id);
    event.setAuctionBuyer(createInstrumentId(), buyer.firm, buyer.sequence, buyer.remainder);
    setFill();
    emitEvent(EventType.AUCTION_FILL);
  }

  private void emitCancellation() {
    Order order = pickOrder(-1);
    OrderRequest request = startRequest(Action.CANCEL, order.firm);
    request.getOriginalClientOrderId().copyFrom(order.id);
    event.setCancelCause(CancelCause.fromCode(random.nextInt(9)));
    if (random.nextBoolean()) {
      request.getClientOrderId().clear();
    }
    Side side = Side.fromCode(random.nextInt(2));
    event.setOrder(order.sequence, side, order.price, createAmount(), order.remainder);
    emitEvent(EventType.CANCELLED);
  }

  private void emitRejection() {
    OrderRequest request = startRequest(Action.fromCode(random.nextInt(4)), createFirm());
    if (request.hasOriginalId()) {
      request.getOriginalClientOrderId().copyFrom(createId());
    }
    if (request.hasTerms() && isAnomaly()) {
      request.setPrice(random.nextLong()).setQuantity(random.nextLong());
    }
    Reason reason = random.nextBoolean() ? Reason.UNKNOWN_ORDER : Reason.ORDER_NOT_LIVE;
    event.setRejection(reason, reason == Reason.ORDER_NOT_LIVE && random.nextBoolean());
    emitEvent(EventType.REJECTED);
  }

  private void emitRareEvent() {
    event.clearResult();
    switch (random.nextInt(20)) {
      case 0 -> emitEvent(EventType.GAP);
      case 1, 2, 3 -> emitEvent(EventType.PADDING);
      case 4, 5, 6 -> emitReentry(EventType.CONTINUATION);
      default -> {
        startRequest(Action.MASS_CANCEL, createFirm());
        event.cancelledOrderCount = random.nextInt(Integer.MAX_VALUE) >> random.nextInt(32);
        emitEvent(EventType.MASS_CANCELLED);
      }
    }
  }

  private OrderRequest startRequest(Action action, int firm) {
    OrderRequest request = event.request.copyFrom(new OrderRequest()).setAction(action);
    request
        .setFirm(firm)
        .setInstrumentId(createInstrumentId())
        .getClientOrderId()
        .copyFrom(createId());
    request
        .setSide(Side.fromCode(random.nextInt(2)))
        .setOrderType(random.nextInt(8) == 0 ? OrderType.MARKET : OrderType.LIMIT)
        .setTimeInForce(
            random.nextBoolean() ? TimeInForce.DAY : TimeInForce.fromCode(random.nextInt(5)))
        .setPrice(createPrice())
        .setQuantity(createAmount())
        .setTransactTimeUs(isAnomaly() ? createAmount() : 0);
    event.lateRequestDay = isAnomaly() ? random.nextInt(1 << 16) : 0;
    return request.clearIgnoredFields();
  }

  private void emitEvent(EventType type) {
    event.sequence = nextSequence;
    event.setType(type);
    sink.accept(event);
    event.lateRequestDay = 0;
    nextSequence += type.getSequenceCount();
    sequenceCount += type == EventType.GAP ? 1 : (int) type.getSequenceCount();
  }

  private Order addOrder(long sequence, int firm, ClientOrderId id) {
    Order order = new Order();
    order.sequence = sequence;
    order.firm = firm;
    order.id.copyFrom(id);
    order.price = createPrice();
    order.remainder = createAmount();
    orders.add(order);
    return order;
  }

  private Order pickOrder(long excludedSequence) {
    int count = random.nextBoolean() ? orders.size() : Math.min(orders.size(), 3);
    Order order = orders.get(orders.size() - 1 - random.nextInt(count));
    if (order.sequence == excludedSequence) {
      return addOrder(excludedSequence - 1, createFirm(), createId());
    }
    switch (isAnomaly() ? random.nextInt(4) : -1) {
      case 0 -> order.firm = createFirm();
      case 1 -> order.id = createId();
      case 2 -> order.price = createPrice();
      case 3 -> order.remainder = createAmount();
      default -> {}
    }
    return order;
  }

  private boolean isAnomaly() {
    return random.nextInt(anomalyPeriod) == 0;
  }

  private int createFirm() {
    return isAnomaly() ? random.nextInt() : random.nextInt(1 << random.nextInt(12));
  }

  private int createInstrumentId() {
    return isAnomaly() ? random.nextInt(-3, 3) * 8192 : random.nextInt(instrumentCount);
  }

  private ClientOrderId createId() {
    if (uuids != null && random.nextBoolean()) {
      return uuids.createId();
    }
    return switch (isAnomaly() ? random.nextInt(4) : -1) {
      case 0 -> ClientOrderId.of(Math.max(1, random.nextLong() >>> random.nextInt(1, 64)));
      case 1 -> ClientOrderId.of((1L << 29) + random.nextInt(-2, 3) + 100);
      case 2 -> ClientOrderId.of("x".repeat(random.nextInt(1, 39)) + random.nextInt(100));
      case 3 -> ClientOrderId.of("id" + Long.toHexString(random.nextLong()));
      default -> ClientOrderId.of(100L + random.nextInt(1 << random.nextInt(12)));
    };
  }

  private long createPrice() {
    return isAnomaly() ? createAmount() - 1 : 100L * random.nextInt(1 << random.nextInt(12));
  }

  private long createAmount() {
    return 1 + (isAnomaly() ? random.nextLong() >>> random.nextInt(2, 64) : random.nextInt(9));
  }
}
