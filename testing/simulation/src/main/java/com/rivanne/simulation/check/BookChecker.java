package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.client.PriceLevel;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.simulation.history.Report;
import com.rivanne.verification.check.ExpectedAuction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Rebuilds the books from the reports, and checks quantities and price-time priority (P2). */
final class BookChecker {
  private static final class Order {
    final long id;
    final Side side;
    long price;
    long quantity;
    long filledQuantity;

    Order(Report acceptance) {
      id = acceptance.orderId();
      side = acceptance.side();
      price = acceptance.price();
      quantity = acceptance.quantity();
    }

    /** Returns by how much this order's limit is more aggressive than {@code otherPrice}. */
    long getPriceImprovementOver(long otherPrice) {
      return side == Side.BUY ? getLimitPrice() - otherPrice : otherPrice - getLimitPrice();
    }

    /** A market order has a limit beyond every price. */
    long getLimitPrice() {
      return price == Prices.NONE && side == Side.BUY ? Limits.MAX_PRICE + 1 : price;
    }
  }

  /** One instrument's live orders in time priority, and its fill reports. */
  private record Book(List<Order> orders, List<Report> fills) {}

  private final Map<Integer, Book> bookByInstrument = new HashMap<>();

  void checkReports(List<Report> reports) {
    reports.forEach(this::applyReport);
    bookByInstrument.forEach(
        (instrumentId, book) ->
            checkRule(book.fills().size() % 2 == 0, "P2: a trade has two sides", instrumentId));
  }

  /** Returns the resting quantity by price: bids and then asks, each from the best. */
  List<PriceLevel> getLevels(int instrumentId) {
    Book book = bookByInstrument.getOrDefault(instrumentId, new Book(List.of(), List.of()));
    Map<Long, Long> quantityBySignedPrice = new TreeMap<>();
    for (Order order : book.orders()) {
      long signedPrice = order.side == Side.BUY ? -order.price : order.price;
      quantityBySignedPrice.merge(signedPrice, order.quantity - order.filledQuantity, Long::sum);
    }
    List<PriceLevel> levels = new ArrayList<>();
    quantityBySignedPrice.forEach(
        (price, quantity) ->
            levels.add(
                new PriceLevel(
                    price < 0 ? Side.BUY : Side.SELL,
                    Prices.toDecimal(Math.abs(price)),
                    quantity)));
    return levels;
  }

  ExpectedAuction createAuction(int instrumentId) {
    ExpectedAuction auction = new ExpectedAuction();
    for (Order order : Objects.requireNonNull(bookByInstrument.get(instrumentId)).orders()) {
      auction.addOrder(order.side, order.price, order.quantity - order.filledQuantity);
    }
    return auction;
  }

  void applyReport(Report report) {
    Book book =
        bookByInstrument.computeIfAbsent(
            report.instrumentId(), _ -> new Book(new ArrayList<>(), new ArrayList<>()));
    Order order =
        report.kind() == ReportKind.ACCEPTED ? new Order(report) : findOrder(book, report);
    switch (report.kind()) {
      case ACCEPTED -> book.orders().add(order);
      case REPLACED -> replaceOrder(book, order, report);
      case CANCELLED -> order.quantity = order.filledQuantity;
      case FILL -> fillOrder(book, order, report);
    }
    long remainingQuantity = Math.max(0, order.quantity - order.filledQuantity);
    checkRule(report.remainingQuantity() == remainingQuantity, "P2: quantities add up", report);
    if (remainingQuantity == 0) {
      book.orders().remove(order);
    }
  }

  private static Order findOrder(Book book, Report report) {
    return book.orders().stream()
        .filter(order -> order.id == report.orderId())
        .findFirst()
        .orElseThrow(() -> Violations.createViolation("P2: only a live order has events", report));
  }

  private static void replaceOrder(Book book, Order order, Report report) {
    if (report.price() != order.price || report.quantity() > order.quantity) {
      book.orders().remove(order);
      book.orders().add(order);
    }
    order.price = report.price();
    order.quantity = report.quantity();
  }

  private static void fillOrder(Book book, Order order, Report fill) {
    order.filledQuantity += fill.quantity();
    checkRule(order.filledQuantity <= order.quantity, "P2: no order is overfilled", fill);
    List<Report> fills = book.fills();
    checkRule(
        fill.fillSequence() == fills.size() / 2 + 1, "P2: fills are numbered without gaps", fill);
    if (fills.size() % 2 == 1) {
      checkRule(
          areCounterparts(fills.getLast(), fill),
          "P2: a trade's sides agree",
          fills.getLast(),
          fill);
    }
    fills.add(fill);
    if (fill.aggressor() || fill.auctionFill()) {
      checkRule(
          order.getPriceImprovementOver(fill.price()) >= 0,
          "an order trades within its limit",
          fill);
      checkRule(
          fill.aggressor() || hasPriority(book, order),
          "an auction fills the best order first",
          fill);
    } else {
      checkRule(
          fill.price() == order.price && hasPriority(book, order),
          "the best resting order trades first, at its own price",
          fill);
    }
  }

  private static boolean areCounterparts(Report first, Report second) {
    return first.side() != second.side()
        && first.auctionFill() == second.auctionFill()
        && (first.auctionFill()
            ? !first.aggressor() && !second.aggressor()
            : first.aggressor() != second.aggressor())
        && first.price() == second.price()
        && first.quantity() == second.quantity()
        && first.epoch() == second.epoch();
  }

  private static boolean hasPriority(Book book, Order order) {
    List<Order> competingOrders =
        book.orders().stream()
            .filter(
                other ->
                    other.side == order.side
                        && other.getPriceImprovementOver(order.getLimitPrice()) >= 0)
            .toList();
    return competingOrders.getFirst().id == order.id
        && competingOrders.stream().allMatch(competitor -> competitor.price == order.price);
  }
}
