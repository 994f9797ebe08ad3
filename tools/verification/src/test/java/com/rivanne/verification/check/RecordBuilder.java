package com.rivanne.verification.check;

import com.rivanne.client.BustReport;
import com.rivanne.client.MassCancel;
import com.rivanne.client.Net;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.OrderState;
import com.rivanne.client.Report;
import com.rivanne.client.Request;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import com.rivanne.verification.event.BustAnswer;
import com.rivanne.verification.event.Event;
import com.rivanne.verification.event.Participant;
import com.rivanne.verification.event.Restriction;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Scripts a record of one instrument. Order number n has firm n, order ID n and quantity 5. */
final class RecordBuilder {
  static final String SYMBOL = "ABC";
  static final int QUANTITY = 5;
  static final Instant START_TIME = Instant.parse("2027-01-04T09:30:00.000001Z");
  static final String MONITORED_NAME = "cancel-on-disconnect";

  final List<Event> events = new ArrayList<>();
  // The client, the epoch and the report time of the next events.
  int clientId;
  long epoch = 1;
  @Nullable Instant reportTime = START_TIME;
  private long timeNs;

  RecordBuilder() {
    addEvent(now -> new Event.Started(now, 0, List.of(new Instrument(0, SYMBOL, 100, 0))));
    connectClient(Participant.REFERENCE_NAME, ReportTopic.values());
  }

  static Request createOrder(int number, Side side, int price) {
    return Request.createLimitOrder(
        number,
        "order-" + number,
        SYMBOL,
        side,
        Prices.toDecimal(price * Prices.UNITS_PER_WHOLE),
        QUANTITY);
  }

  /** Describes {@code order} without fills, as live unless it has a cancel cause. */
  static OrderState createState(Request order, int tradingDay, Instant time, CancelCause cause) {
    boolean live = cause == CancelCause.NONE;
    return new OrderState(
        SYMBOL,
        order.firm(),
        live ? OrderStatus.LIVE : OrderStatus.CANCELLED,
        Reason.NONE,
        0,
        tradingDay,
        order.side(),
        order.price().setScale(4),
        live ? QUANTITY : 0,
        time,
        cause);
  }

  long addEvent(LongFunction<Event> factory) {
    events.add(factory.apply(++timeNs));
    return timeNs;
  }

  void advanceTime(Duration duration) {
    timeNs += duration.toNanos();
  }

  void connectClient(String name, ReportTopic... topics) {
    clientId++;
    addEvent(
        now ->
            new Event.Connected(
                now,
                clientId,
                new Participant(name, 1, 9, List.of(topics), false, name.equals(MONITORED_NAME))));
  }

  long sendRequest(Request request) {
    return addEvent(now -> new Event.Sent(now, clientId, request));
  }

  void answerRequest(long sentNs, Reason reason, long orderId) {
    addEvent(now -> new Event.Answered(now, sentNs, reason, orderId));
  }

  void submitRequest(Request request, Reason reason) {
    answerRequest(sendRequest(request), reason, reason == Reason.NONE ? request.firm() : 0);
  }

  void acceptOrder(Request order) {
    submitRequest(order, Reason.NONE);
    reportAcceptance(order);
  }

  void reportAcceptance(Request order) {
    addReport(ReportKind.ACCEPTED, order, QUANTITY, QUANTITY);
  }

  void addReport(ReportKind kind, Request order, long quantity, long remainingQuantity) {
    addReport(
        kind,
        order,
        quantity,
        remainingQuantity,
        kind == ReportKind.CANCELLED ? CancelCause.REQUESTED : CancelCause.NONE);
  }

  void reportCancellation(Request order, CancelCause cause) {
    addReport(ReportKind.CANCELLED, order, QUANTITY, 0, cause);
  }

  /** Records an accepted mass cancel, during which {@code cancelled} are reported. */
  void cancelOrders(MassCancel request, long count, Request... cancelled) {
    long sentNs = ++timeNs;
    List.of(cancelled).forEach(order -> reportCancellation(order, CancelCause.MASS_CANCEL));
    addEvent(now -> new Event.MassCancelled(now, sentNs, request, Reason.NONE, count));
  }

  void changeCredential(boolean revoked, Integer... confirmedGateways) {
    long sentNs = ++timeNs;
    addEvent(
        now ->
            new Event.CredentialChanged(now, sentNs, "acme", revoked, List.of(confirmedGateways)));
  }

  void decideLogon(int gatewayIndex, boolean accepted) {
    long sentNs = ++timeNs;
    addEvent(now -> new Event.LogonDecided(now, sentNs, "acme", gatewayIndex, accepted));
  }

  void changeRestriction(Restriction restriction, boolean inForce) {
    long sentNs = ++timeNs;
    addEvent(now -> new Event.RestrictionChanged(now, sentNs, restriction, inForce));
  }

  private void addReport(
      ReportKind kind, Request order, long quantity, long remainingQuantity, CancelCause cause) {
    addReport(
        new Report(
            kind,
            epoch,
            order.firm(),
            SYMBOL,
            order.firm(),
            order.clientOrderId(),
            order.side(),
            order.price(),
            quantity,
            remainingQuantity,
            0,
            false,
            cause,
            reportTime));
  }

  void reportFill(Request resting, Request aggressor, long quantity, long fillSequence) {
    for (Request order : List.of(resting, aggressor)) {
      addFill(order, aggressor, resting.price(), quantity, fillSequence);
    }
  }

  /** Reports the complete fill of both orders in an auction. */
  void reportAuctionFill(Request buy, Request sell, int price, long fillSequence) {
    for (Request order : List.of(buy, sell)) {
      addFill(
          order, null, Prices.toDecimal(price * Prices.UNITS_PER_WHOLE), QUANTITY, fillSequence);
    }
  }

  /** {@code aggressor} is null for a fill of an auction. */
  private void addFill(
      Request order,
      @Nullable Request aggressor,
      BigDecimal price,
      long quantity,
      long fillSequence) {
    addReport(
        new Report(
            ReportKind.FILL,
            epoch,
            order.firm(),
            SYMBOL,
            order.firm(),
            order.clientOrderId(),
            order.side(),
            price,
            quantity,
            0,
            fillSequence,
            order.equals(aggressor),
            CancelCause.NONE,
            reportTime,
            aggressor == null));
  }

  /** Records the lifting of {@code restriction}, during which {@code effects} runs. */
  void liftRestriction(Restriction restriction, Runnable effects) {
    long sentNs = ++timeNs;
    effects.run();
    addEvent(now -> new Event.RestrictionChanged(now, sentNs, restriction, false));
  }

  void netFill(Request resting, Request aggressor, long quantity) {
    for (Request order : List.of(resting, aggressor)) {
      var position = BigDecimal.valueOf(order.side() == Side.BUY ? quantity : -quantity);
      addNet(new Net(epoch, order.firm(), Net.CASH, position.multiply(resting.price()).negate()));
      addNet(new Net(epoch, order.firm(), SYMBOL, position));
    }
  }

  /** Accepts {@code aggressor}, and reports and nets its complete fill against {@code resting}. */
  void tradeOrders(Request resting, Request aggressor, long fillSequence) {
    acceptOrder(aggressor);
    reportFill(resting, aggressor, QUANTITY, fillSequence);
    netFill(resting, aggressor, QUANTITY);
  }

  /** Reports the bust of one side of a complete fill at the price of {@code resting}. */
  void reportBust(Request resting, Request order, long fillSequence) {
    var bust =
        new BustReport(
            epoch,
            order.firm(),
            SYMBOL,
            order.firm(),
            order.clientOrderId(),
            order.side(),
            resting.price(),
            QUANTITY,
            fillSequence,
            reportTime);
    addEvent(now -> new Event.BustReceived(now, clientId, bust));
  }

  void answerBust(long fillSequence, BustAnswer.Result result, long bustEpoch) {
    addEvent(
        now ->
            new Event.BustAnswered(now, new BustAnswer(SYMBOL, fillSequence, result, bustEpoch)));
  }

  /** Answers, reports and nets the bust of a complete fill. */
  void bustTrade(Request resting, Request aggressor, long fillSequence) {
    answerBust(fillSequence, BustAnswer.Result.BUSTED, epoch);
    reportBust(resting, resting, fillSequence);
    reportBust(resting, aggressor, fillSequence);
    netFill(resting, aggressor, -QUANTITY);
  }

  void settleEpoch() {
    addEvent(now -> new Event.EpochSettled(now, clientId, epoch));
  }

  void readLedger(long settledEpoch) {
    long sentNs = ++timeNs;
    addEvent(now -> new Event.LedgerRead(now, sentNs, settledEpoch));
  }

  void queryOrders(OrderQuery query, OrderState... matches) {
    long sentNs = ++timeNs;
    addEvent(now -> new Event.Queried(now, sentNs, query, List.of(matches)));
  }

  private void addReport(Report report) {
    addEvent(now -> new Event.ReportReceived(now, clientId, report));
  }

  private void addNet(Net net) {
    addEvent(now -> new Event.NetReceived(now, clientId, net));
  }
}
