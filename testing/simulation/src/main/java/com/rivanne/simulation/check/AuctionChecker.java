package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.simulation.history.AuctionEpisode;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Restriction.Period;
import com.rivanne.simulation.history.Submission;
import com.rivanne.verification.check.ExpectedAuction;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one instrument's phases, auction prices and volatility ranges. {@link BookChecker} checks
 * the priority of the fills.
 */
final class AuctionChecker {
  private final History history;
  private final ReportTimes times;
  private final List<AuctionEpisode> episodes;
  private final Map<Long, Order> liveOrders = new LinkedHashMap<>();
  private final ClosingPrices closingPrices;
  private long lastPrice = Prices.NONE;
  private long lastAuctionPrice = Prices.NONE;
  // The last price before the latest request.
  private long requestPrice = Prices.NONE;
  // The first fill of the uncross that is unfinished, and the volume that it lacks.
  private @Nullable Report uncross;
  private long remainingVolume;

  private record Order(Side side, long price, long openQuantity, boolean isAuctionOnly) {}

  private AuctionChecker(
      History history, ReportTimes times, InstrumentConfig instrument, List<Report> busts) {
    this.history = history;
    this.times = times;
    episodes = listEpisodes(history, instrument.id());
    closingPrices =
        new ClosingPrices(
            history.getBusts().getCalendar().closedDays().stream()
                .map(ClosedDay::closeEpoch)
                .toList(),
            ChangeChecker.selectChanges(history.getAppliedChanges(), instrument.id()).stream()
                .map(ChangeRecord::change)
                .toList(),
            busts.stream()
                .filter(bust -> bust.instrumentId() == instrument.id())
                .map(Report::fillSequence)
                .collect(Collectors.toSet()),
            instrument.tickSize());
  }

  static void checkAuctions(
      History history,
      List<InstrumentConfig> instruments,
      List<Report> reports,
      List<Report> busts,
      ReportTimes times) {
    reports.stream()
        .collect(Collectors.groupingBy(Report::instrumentId))
        .forEach(
            (instrumentId, own) ->
                new AuctionChecker(history, times, instruments.get(instrumentId), busts)
                    .checkReports(own));
    history
        .getKeys()
        .forEach(
            key -> history.getSubmissions(key).forEach(result -> checkRejection(history, result)));
  }

  private static List<AuctionEpisode> listEpisodes(History history, int instrumentId) {
    return history.getAuctionEpisodes().stream()
        .filter(episode -> episode.instrumentId() == instrumentId)
        .toList();
  }

  private static void checkRejection(History history, Submission submission) {
    if (submission.reason() != Reason.NOT_ALLOWED_IN_PHASE) {
      return;
    }
    Request request = submission.request();
    Period period = new Period(history.getFirstStartTimeNs(request.key()), submission.endTimeNs());
    List<AuctionEpisode> episodes = listEpisodes(history, request.key().instrumentId());
    AuctionType ownType = findAuctionType(request);
    boolean isExplained;
    if (ownType != null) {
      isExplained =
          request.postOnly()
              || episodes.stream()
                  .noneMatch(
                      episode ->
                          episode.type() == ownType && episode.certain().containsPeriod(period));
    } else {
      isExplained =
          (request.action() == Action.REPLACE || needsContinuousTrading(request))
              && episodes.stream().anyMatch(episode -> episode.possible().overlapsPeriod(period));
    }
    checkRule(isExplained, "a phase rejects only the orders that it cannot take", submission);
  }

  private static @Nullable AuctionType findAuctionType(Request request) {
    return switch (request.timeInForce()) {
      case AT_OPEN -> AuctionType.OPENING;
      case AT_CLOSE -> AuctionType.CLOSING;
      case DAY, IOC, FOK -> null;
    };
  }

  private static boolean needsContinuousTrading(Request request) {
    return request.postOnly()
        || request.timeInForce() == TimeInForce.IOC
        || request.timeInForce() == TimeInForce.FOK;
  }

  private void checkReports(List<Report> reports) {
    for (Report report : reports) {
      closingPrices.advanceToEpoch(report.epoch());
      if (uncross == null && report.auctionFill()) {
        startUncross(report);
      }
      if (uncross != null) {
        checkUncrossReport(uncross, report);
      } else if (report.kind() == ReportKind.ACCEPTED || report.kind() == ReportKind.REPLACED) {
        checkConfirmation(report);
      } else if (report.aggressor()) {
        checkContinuousFill(report);
      }
      applyReport(report);
      if (remainingVolume == 0 && liveOrders.values().stream().noneMatch(Order::isAuctionOnly)) {
        uncross = null;
      }
    }
    checkRule(
        uncross == null && !needsUncross(liveOrders.values()),
        "every auction ends with its uncross",
        liveOrders);
  }

  private void startUncross(Report fill) {
    ExpectedAuction auction = createAuction(liveOrders.values());
    ExpectedAuction.PriceInterval interval = auction.findPriceInterval();
    checkRule(
        interval != null
            && listPossibleEpisodes(fill).stream()
                .flatMap(episode -> streamReferences(episode, lastPrice))
                .anyMatch(reference -> interval.findNearestPrice(reference) == fill.price()),
        "an auction has the price of the price rule",
        fill,
        liveOrders);
    checkRule(
        episodes.stream()
            .noneMatch(
                episode ->
                    episode.ranges() == null
                        && episode.certain().containsPeriod(times.getPeriod(fill))),
        "the operator's auction lasts until its command",
        fill);
    uncross = fill;
    remainingVolume = 2 * auction.computeVolume(fill.price());
    lastAuctionPrice = fill.price();
  }

  private void checkUncrossReport(Report firstFill, Report report) {
    boolean isExpected =
        remainingVolume > 0
            ? report.auctionFill()
                && report.price() == firstFill.price()
                && report.quantity() <= remainingVolume
            : report.cancelCause() == CancelCause.UNFILLED
                && Objects.requireNonNull(liveOrders.get(report.orderId())).isAuctionOnly();
    checkRule(
        isExpected && report.epoch() == firstFill.epoch(),
        "an uncross fills its whole volume and cancels what may not rest, in one epoch",
        firstFill,
        report);
    remainingVolume -= report.auctionFill() ? report.quantity() : 0;
  }

  private void checkConfirmation(Report report) {
    requestPrice = lastPrice;
    Request request = findRequest(report);
    AuctionType ownType = findAuctionType(request);
    boolean isCollecting = needsUncross(liveOrders.values());
    checkRule(
        !isCollecting || !listPossibleEpisodes(report).isEmpty(),
        "only an auction has a crossed book or resting market orders",
        report,
        liveOrders);
    checkRule(
        ownType == null
            || listPossibleEpisodes(report).stream().anyMatch(episode -> episode.type() == ownType),
        "only its own auction accepts an at_open or at_close order",
        report);
    checkRule(
        !needsContinuousTrading(request) || !(isCollecting || isCertainlyCollecting(report)),
        "an auction accepts no immediate or post-only order",
        report);
  }

  private void checkContinuousFill(Report fill) {
    List<Order> otherOrders =
        liveOrders.entrySet().stream()
            .filter(entry -> entry.getKey() != fill.orderId())
            .map(Map.Entry::getValue)
            .toList();
    checkRule(
        !isCertainlyCollecting(fill) && !needsUncross(otherOrders),
        "nothing trades during an auction",
        fill);
    for (AuctionEpisode episode : episodes) {
      VolatilityRanges ranges = episode.ranges();
      if (ranges != null && episode.certain().containsPeriod(times.getPeriod(fill))) {
        // A day close makes the closing price the static reference.
        boolean mayHaveClosed =
            history.getTradingDays().getResults().stream().anyMatch(result -> result.day() > 1);
        checkRule(
            isInRange(fill, streamReferences(episode, requestPrice), ranges.dynamicBasisPoints())
                && (ranges.staticBasisPoints() == 0
                    || mayHaveClosed
                    || isInRange(
                        fill,
                        streamReferences(episode, lastAuctionPrice),
                        ranges.staticBasisPoints())),
            "nothing trades continuously outside a volatility range",
            fill,
            episode);
      }
    }
  }

  private static boolean isInRange(Report fill, Stream<Long> references, int basisPoints) {
    return references.anyMatch(
        reference -> Math.abs(fill.price() - reference) * 10_000 <= reference * basisPoints);
  }

  /**
   * The reports do not show whether a trade, the operator or a day close set the reference last.
   */
  private Stream<Long> streamReferences(AuctionEpisode episode, long tradedPrice) {
    return Stream.concat(
            Stream.of(episode.referencePrice(), tradedPrice),
            closingPrices.getCandidates().stream())
        .filter(price -> price != Prices.NONE);
  }

  private boolean isCertainlyCollecting(Report report) {
    return episodes.stream()
        .anyMatch(
            episode ->
                episode.ranges() == null
                    && episode.certain().containsPeriod(times.getPeriod(report)));
  }

  private List<AuctionEpisode> listPossibleEpisodes(Report report) {
    return episodes.stream()
        .filter(episode -> episode.possible().overlapsPeriod(times.getPeriod(report)))
        .toList();
  }

  private Request findRequest(Report confirmation) {
    return history.getSubmissions(confirmation.getKey()).stream()
        .map(Submission::request)
        .filter(request -> RequestChecker.confirmsRequest(confirmation, request))
        .findFirst()
        .orElseThrow();
  }

  private void applyReport(Report report) {
    if (report.kind() == ReportKind.FILL) {
      lastPrice = report.price();
      closingPrices.addFill(
          report.fillSequence(),
          report.price(),
          report.auctionFill()
              && listPossibleEpisodes(report).stream()
                  .anyMatch(episode -> episode.type() == AuctionType.CLOSING));
    }
    Order previous = liveOrders.remove(report.orderId());
    if (report.remainingQuantity() == 0) {
      return;
    }
    long price =
        report.kind() == ReportKind.FILL
            ? Objects.requireNonNull(previous).price()
            : report.price();
    boolean isAuctionOnly =
        previous != null
            ? previous.isAuctionOnly()
            : price == Prices.NONE || findAuctionType(findRequest(report)) != null;
    liveOrders.put(
        report.orderId(),
        new Order(report.side(), price, report.remainingQuantity(), isAuctionOnly));
  }

  private static boolean needsUncross(Collection<Order> orders) {
    return orders.stream().anyMatch(Order::isAuctionOnly)
        || streamPrices(orders, Side.BUY).max().orElse(0)
            >= streamPrices(orders, Side.SELL).min().orElse(Long.MAX_VALUE);
  }

  private static LongStream streamPrices(Collection<Order> orders, Side side) {
    return orders.stream().filter(order -> order.side() == side).mapToLong(Order::price);
  }

  private static ExpectedAuction createAuction(Collection<Order> orders) {
    ExpectedAuction auction = new ExpectedAuction();
    orders.forEach(order -> auction.addOrder(order.side(), order.price(), order.openQuantity()));
    return auction;
  }
}
