package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Generates a random script of requests with their outcomes, and keeps in plain collections what a
 * history must answer afterwards. Trades ignore prices, because a history only records them.
 */
final class HistoryModel {
  final List<Step> steps = new ArrayList<>();
  final List<ExecutionReport> reports = new ArrayList<>();
  final List<String> fills = new ArrayList<>();
  final Map<RequestKey, DecidedRequest> results = new LinkedHashMap<>();
  final Map<Long, EndedOrder> endedOrders = new LinkedHashMap<>();
  long lastSequence;

  private final RandomGenerator random;
  private final Map<RequestKey, String> contents = new HashMap<>();
  private final List<Order> liveOrders = new ArrayList<>();
  private final long[] fillSequences = new long[3];
  private long epoch = 1;

  HistoryModel(long seed, int stepCount) {
    random = new SplittableRandom(seed);
    while (steps.size() < stepCount) {
      epoch += random.nextInt(20) == 0 ? random.nextInt(300) : 0;
      steps.add(decideRequest(createRequest()));
    }
  }

  boolean isLive(long orderId) {
    return liveOrders.stream().anyMatch(order -> order.orderId == orderId);
  }

  private OrderRequest createRequest() {
    OrderRequest request = new OrderRequest();
    int choice = steps.isEmpty() ? 99 : random.nextInt(100);
    if (choice < 20) {
      request.copyFrom(pickElement(steps).request());
      return choice < 4 ? changeContent(request) : request;
    }
    request.setFirm(random.nextInt(10) == 0 ? Integer.MAX_VALUE : random.nextInt(1, 5));
    request.setInstrumentId(random.nextInt(fillSequences.length));
    request
        .setSide(Side.fromCode(random.nextInt(2)))
        .setOrderType(OrderType.fromCode(random.nextInt(2)));
    request.setPrice(createAmount()).setQuantity(createAmount());
    request.getClientOrderId().copyFrom(createId());
    if (random.nextBoolean()) {
      request.setFirm(random.nextInt(5, 9));
      request.getClientOrderId().copyFrom(createCountedId(request.getFirm()));
    }
    if (choice < 55) {
      request.setAction(random.nextBoolean() ? Action.CANCEL : Action.REPLACE);
      request.getOriginalClientOrderId().copyFrom(createId());
    }
    if (choice < 50) {
      OrderRequest original =
          choice < 40 && !liveOrders.isEmpty()
              ? pickElement(liveOrders).request
              : pickElement(steps).request();
      request.setFirm(original.getFirm()).setInstrumentId(original.getInstrumentId());
      request.getOriginalClientOrderId().copyFrom(original.getClientOrderId());
      if (request.getFirm() >= 5 && request.getFirm() < 9) {
        request.getClientOrderId().copyFrom(createCountedId(request.getFirm()));
      }
    }
    return request.clearIgnoredFields();
  }

  private OrderRequest changeContent(OrderRequest request) {
    switch (random.nextInt(4)) {
      case 0 -> request.setPrice(request.getPrice() + 1);
      case 1 -> request.setQuantity(request.getQuantity() + 1);
      case 2 -> request.setPostOnly(!request.isPostOnly());
      default -> request.getOriginalClientOrderId().setText("other");
    }
    return request.clearIgnoredFields();
  }

  private ClientOrderId createId() {
    return switch (random.nextInt(5)) {
      case 0 -> ClientOrderId.of(1000L + steps.size());
      case 1 -> ClientOrderId.of(random.nextLong(1, 30));
      case 2 -> ClientOrderId.of(random.nextLong(1, Long.MAX_VALUE));
      case 3 -> ClientOrderId.of("0" + random.nextInt(30));
      default -> ClientOrderId.of("x".repeat(random.nextInt(1, 35)) + steps.size());
    };
  }

  /** Firms 5 and 6 count, and 7 and 8 now and then go back, also to an ID of another instrument. */
  private ClientOrderId createCountedId(int firm) {
    boolean rising = firm < 7 || random.nextInt(40) > 0;
    long number = rising ? steps.size() + 1 : random.nextInt(steps.size() + 1) + 1;
    return firm % 2 == 0 ? ClientOrderId.of(number) : ClientOrderId.of("order-" + number);
  }

  private long createAmount() {
    return random.nextLong(1, 20) * pickElement(List.of(1L, 1L, 100L, 50_000_000_001L));
  }

  private Step decideRequest(OrderRequest request) {
    RequestKey key = new RequestKey(request, request.getClientOrderId());
    if (results.containsKey(key)) {
      boolean conflicts =
          contents.containsKey(key) && !contents.get(key).equals(request.toString());
      DecidedRequest result =
          conflicts
              ? new DecidedRequest(Reason.DUPLICATE_CLIENT_ORDER_ID, OrderIds.NONE, 1)
              : results.get(key);
      return new Step(epoch, request, result, false, List.of());
    }
    RequestKey originalKey = new RequestKey(request, request.getOriginalClientOrderId());
    Step step = new Step(epoch, request, null, results.containsKey(originalKey), new ArrayList<>());
    Order original =
        liveOrders.stream()
            .filter(order -> order.getKey().equals(originalKey))
            .findAny()
            .orElse(null);
    if (request.getAction() == Action.NEW) {
      results.put(key, random.nextInt(10) == 0 ? rejectInvalidOrder(step) : acceptOrder(step));
    } else if (original != null) {
      results.put(
          key,
          request.getAction() == Action.CANCEL
              ? cancelOrder(step, original)
              : replaceOrder(step, original));
    } else {
      if (request.getAction() == Action.CANCEL) {
        results.putIfAbsent(
            originalKey, new DecidedRequest(Reason.CANCELLED_BEFORE_ARRIVAL, OrderIds.NONE, 1));
      }
      results.put(
          key,
          rejectRequest(step, step.originalSeen() ? Reason.ORDER_NOT_LIVE : Reason.UNKNOWN_ORDER));
    }
    contents.put(key, request.toString());
    return step;
  }

  private DecidedRequest rejectInvalidOrder(Step step) {
    step.request()
        .setPrice(random.nextLong())
        .setQuantity(pickElement(List.of(Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE)));
    return rejectRequest(step, Reason.INVALID_QUANTITY);
  }

  private DecidedRequest rejectRequest(Step step, Reason reason) {
    lastSequence++;
    step.calls().add(history -> history.getRecorder().appendRejected(step.request(), reason));
    return new DecidedRequest(reason, OrderIds.NONE, 1);
  }

  private DecidedRequest acceptOrder(Step step) {
    Order order =
        new Order(OrderIds.createOrderId(TestReplica.SHARD, lastSequence + 1), step.request());
    step.calls()
        .add(
            history ->
                assertThat(history.getRecorder().beginOrder(step.request()))
                    .isEqualTo(order.orderId));
    addReport(ReportKind.ACCEPTED, order, order.request.getQuantity());
    return enterOrder(step, order);
  }

  private DecidedRequest cancelOrder(Step step, Order order) {
    step.calls()
        .add(
            history ->
                history
                    .getRecorder()
                    .appendCancelled(
                        step.request(),
                        CancelCause.REQUESTED,
                        order.orderId,
                        order.side,
                        order.request.getPrice(),
                        order.filled,
                        order.getRemaining()));
    cancelRemainder(order, CancelCause.REQUESTED);
    return new DecidedRequest(Reason.NONE, order.orderId, 1);
  }

  private DecidedRequest replaceOrder(Step step, Order order) {
    long filled = order.filled;
    step.calls()
        .add(
            history ->
                history
                    .getRecorder()
                    .beginReplace(step.request(), order.orderId, order.side, filled));
    liveOrders.remove(order);
    order.request = step.request();
    addReport(ReportKind.REPLACED, order, order.request.getQuantity());
    if (order.getRemaining() == 0) {
      endOrder(order, OrderStatus.CANCELLED);
    }
    return enterOrder(step, order);
  }

  private DecidedRequest enterOrder(Step step, Order order) {
    List<Order> counterparties =
        liveOrders.stream()
            .filter(
                other ->
                    other.side != order.side
                        && other.request.getInstrumentId() == order.request.getInstrumentId())
            .limit(random.nextInt(50) == 0 ? 100 : random.nextInt(2))
            .toList();
    for (Order passive : counterparties) {
      if (order.getRemaining() > 0) {
        addFill(step, order, passive);
      }
    }
    boolean resting = order.getRemaining() > 0 && random.nextInt(5) > 0;
    step.calls().add(history -> history.getRecorder().finishOrder(resting));
    if (resting) {
      liveOrders.add(order);
    } else if (order.getRemaining() > 0) {
      cancelRemainder(order, CancelCause.UNFILLED);
    }
    return new DecidedRequest(Reason.NONE, order.orderId, 1);
  }

  private void addFill(Step step, Order aggressor, Order passive) {
    OrderRequest resting = passive.request;
    long quantity = Math.min(aggressor.getRemaining(), passive.getRemaining());
    long sequence = ++fillSequences[resting.getInstrumentId()];
    long passiveRemaining = passive.getRemaining() - quantity;
    step.calls()
        .add(
            history ->
                history
                    .getRecorder()
                    .appendFill(
                        sequence,
                        resting.getPrice(),
                        quantity,
                        Trades.createParty(
                            passive.orderId,
                            resting.getFirm(),
                            resting.getClientOrderId(),
                            passiveRemaining)));
    for (Order order : List.of(aggressor, passive)) {
      order.filled += quantity;
      addReport(ReportKind.FILL, order, quantity)
          .setPrice(resting.getPrice())
          .setFillSequence(sequence)
          .setAggressor(order.side == aggressor.side);
      if (order.getRemaining() == 0) {
        endOrder(order, OrderStatus.FILLED);
      }
    }
    fills.add(
        List.of(
                fills.size() + 1,
                epoch,
                sequence,
                resting.getPrice(),
                quantity,
                aggressor.side,
                aggressor.getKey(),
                passive.getKey())
            .toString());
  }

  private void cancelRemainder(Order order, CancelCause cause) {
    addReport(ReportKind.CANCELLED, order, order.getRemaining())
        .setRemainingQuantity(0)
        .setCancelCause(cause);
    endOrder(order, OrderStatus.CANCELLED, cause);
  }

  private void endOrder(Order order, OrderStatus status) {
    endOrder(order, status, CancelCause.NONE);
  }

  private void endOrder(Order order, OrderStatus status, CancelCause cause) {
    OrderRequest request = order.request;
    liveOrders.remove(order);
    endedOrders.put(
        order.orderId,
        new EndedOrder(
            order.orderId,
            request.getFirm(),
            request.getInstrumentId(),
            request.getClientOrderId(),
            order.side,
            request.getPrice(),
            request.getQuantity(),
            status,
            order.filled,
            cause));
  }

  private ExecutionReport addReport(ReportKind kind, Order order, long quantity) {
    ExecutionReport report =
        new ExecutionReport().setKind(kind).setSequence(++lastSequence).setEpoch(epoch);
    report.setFirm(order.request.getFirm()).setInstrumentId(order.request.getInstrumentId());
    report.setOrderId(order.orderId).setSide(order.side).setPrice(order.request.getPrice());
    report.setQuantity(quantity).setRemainingQuantity(order.getRemaining());
    report.getClientOrderId().copyFrom(order.request.getClientOrderId());
    reports.add(report);
    return report;
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  record RequestKey(int firm, int instrumentId, String id) {
    RequestKey(OrderRequest request, ClientOrderId id) {
      this(request.getFirm(), request.getInstrumentId(), id.toString());
    }
  }

  /** One request. {@code earlierResult} is null if it is new, and then {@code calls} record it. */
  record Step(
      long epoch,
      OrderRequest request,
      DecidedRequest earlierResult,
      boolean originalSeen,
      List<Consumer<ShardHistory>> calls) {
    /** Applies the request as a state machine would, and checks each lookup. */
    void applyTo(TestReplica replica) {
      ShardHistory history = replica.history;
      history.setEpoch(epoch);
      Lookup lookup = replica.awaitLookup(() -> history.getRequests().findResult(request));
      assertThat(lookup)
          .as("%s", request)
          .isEqualTo(earlierResult == null ? Lookup.ABSENT : Lookup.FOUND);
      if (earlierResult != null) {
        assertThat(
                new DecidedRequest(
                    history.getRequests().getFoundReason(),
                    history.getRequests().getFoundOrderId(),
                    history.getRequests().getFoundDay()))
            .isEqualTo(earlierResult);
      } else if (request.getAction() != Action.NEW) {
        assertThat(replica.awaitLookup(() -> history.getRequests().findOriginal(request)))
            .isEqualTo(originalSeen ? Lookup.FOUND : Lookup.ABSENT);
      }
      calls.forEach(call -> call.accept(history));
    }
  }

  private static final class Order {
    final long orderId;
    final Side side;
    OrderRequest request;
    long filled;

    Order(long orderId, OrderRequest request) {
      this.orderId = orderId;
      this.side = request.getSide();
      this.request = request;
    }

    RequestKey getKey() {
      return new RequestKey(request, request.getClientOrderId());
    }

    long getRemaining() {
      return Math.max(0, request.getQuantity() - filled);
    }
  }
}
