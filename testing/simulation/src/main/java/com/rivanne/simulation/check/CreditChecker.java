package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.simulation.history.CreditPeriod;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Restriction.Period;
import com.rivanne.simulation.history.Submission;
import com.rivanne.simulation.history.Subscription;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Recomputes each firm's exposures from its reports, and checks them against its credit limits.
 *
 * <p>The reports give no order between shards. So each other shard counts with the lowest exposure
 * that it can have had while an order was being accepted.
 */
public final class CreditChecker {
  private static final List<ToLongFunction<Position>> EXPOSURES =
      List.of(Position::getGross, Position::getLong, Position::getShort);

  // A cancel takes effect on the other shards within this time.
  private static final long MAX_TOTALS_AGE_NS = TimeUnit.MILLISECONDS.toNanos(400);

  private final List<Long> closeEpochs;
  // A sell or a market order is taken to rest at no less than this price.
  private final long minOpenPrice;
  // With the busts, in the order of each shard.
  private final List<Report> reports;
  // By shard, the firm's position after each of its reports of one day.
  private final Map<FirmDay, Map<Integer, List<Step>>> stepsByFirmDay = new HashMap<>();
  private final Map<Long, Report> confirmationsByOrderId = new HashMap<>();
  private final Map<Long, Long> openValuesByOrderId = new HashMap<>();

  private record FirmDay(int firm, int day) {}

  private record Step(Report report, Position before, Position after) {}

  /**
   * @param unchosenValue what auctions have traded above the orders' limit prices, and what busts
   *     have reversed, which no order could be checked for
   */
  private record Position(
      long bought, long sold, long openBuys, long openSells, long unchosenValue) {
    static final Position EMPTY = new Position(0, 0, 0, 0, 0);

    Position addChanges(Side side, long traded, long open, long unchosen) {
      return side == Side.BUY
          ? new Position(
              bought + traded, sold, openBuys + open, openSells, unchosenValue + unchosen)
          : new Position(
              bought, sold + traded, openBuys, openSells + open, unchosenValue + unchosen);
    }

    long getGross() {
      return bought + sold + openBuys + openSells;
    }

    long getLong() {
      return bought - sold + openBuys;
    }

    long getShort() {
      return sold - bought + openSells;
    }
  }

  /** {@code closeEpochs} has the last epoch of each closed day. */
  public CreditChecker(Subscription reference, List<Long> closeEpochs) {
    this(reference, closeEpochs, 0);
  }

  private CreditChecker(Subscription reference, List<Long> closeEpochs, long minOpenPrice) {
    this.minOpenPrice = minOpenPrice;
    this.closeEpochs = closeEpochs;
    reports =
        Stream.concat(reference.reports().stream(), reference.busts().stream())
            .sorted(Comparator.comparingLong(Report::sequence))
            .toList();
    Set<Report> busts = Set.copyOf(reference.busts());
    for (Report report : reports) {
      if (busts.contains(report)) {
        long value = report.price() * report.quantity();
        addStep(report, -value, 0, value);
      } else {
        addReport(report);
      }
    }
  }

  /** Returns the exposures of the limited firms on the open day, when no auction is running. */
  public Map<Integer, FirmExposure> computeExposures(List<CreditPeriod> periods, int firmCount) {
    Map<Integer, FirmExposure> exposures = new TreeMap<>();
    if (periods.isEmpty() || periods.getLast().maxGross() + periods.getLast().maxNet() == 0) {
      return exposures;
    }
    CreditPeriod limits = periods.getLast();
    for (int firm : limits.firms().limitTo(firmCount).streamFirms().toArray()) {
      List<Position> positions =
          stepsByFirmDay
              .getOrDefault(new FirmDay(firm, closeEpochs.size()), Map.of())
              .values()
              .stream()
              .map(steps -> steps.getLast().after())
              .toList();
      exposures.put(
          firm,
          new FirmExposure(
              positions.stream().mapToLong(Position::getGross).sum(),
              positions.stream().mapToLong(Position::getLong).sum(),
              positions.stream().mapToLong(Position::getShort).sum(),
              limits.maxGross(),
              limits.maxNet()));
    }
    return exposures;
  }

  /** Returns the highest value of a buy order that fits, which is negative over a limit. */
  public static long computeRemainingCredit(FirmExposure used) {
    return Math.min(
        used.maxGross() == 0 ? Long.MAX_VALUE : used.maxGross() - used.gross(),
        used.maxNet() == 0 ? Long.MAX_VALUE : used.maxNet() - used.netLong());
  }

  /** Returns the number of accepted orders after which an exposure was over its limit. */
  public int checkLimits(History history, List<CreditPeriod> periods) {
    history.getKeys().stream()
        .flatMap(key -> history.getSubmissions(key).stream())
        .forEach(submission -> checkRefusal(history, submission, periods));
    ReportTimes times = new ReportTimes(history, reports);
    int overshootCount = 0;
    for (Map<Integer, List<Step>> stepsByShard : stepsByFirmDay.values()) {
      for (Step step : stepsByShard.values().stream().flatMap(List::stream).toList()) {
        Report report = step.report();
        // A sell's replace can lower what it counts for in an auction, and yet raise its limit.
        boolean isChecked =
            report.kind() == ReportKind.ACCEPTED
                || (report.kind() == ReportKind.REPLACED && report.side() == Side.BUY);
        for (CreditPeriod period : periods) {
          if (isChecked
              && period.firms().contains(report.firm())
              && period.certain().containsPeriod(times.getPeriod(report))) {
            overshootCount += checkBound(step, stepsByShard, times, period) ? 1 : 0;
          }
        }
      }
    }
    return overshootCount;
  }

  /**
   * Requires of each limit buy with the result {@code CREDIT_LIMIT} that it may not have fitted
   * while it was being decided. Returns the number of orders that were checked.
   */
  public static int checkRejections(
      Subscription reference, List<Long> closeEpochs, History history, List<CreditPeriod> periods) {
    // In an auction, an order can count at a reference price that no report has.
    long highestPrice = 2 * reference.reports().stream().mapToLong(Report::price).max().orElse(0);
    CreditChecker checker = new CreditChecker(reference, closeEpochs, highestPrice);
    ReportTimes times = new ReportTimes(history, checker.reports);
    int checkedCount = 0;
    for (Request.Key key : history.getKeys()) {
      Submission rejection =
          history.getSubmissions(key).stream()
              .filter(submission -> submission.reason() == Reason.CREDIT_LIMIT)
              .min(Comparator.comparingLong(Submission::endTimeNs))
              .orElse(null);
      if (rejection == null
          || !history.getSubmissions(key).stream()
              .allMatch(other -> other.request().equals(rejection.request()))
          || rejection.request().side() != Side.BUY
          || rejection.request().price() == Prices.NONE) {
        continue;
      }
      var window =
          new Period(history.getFirstStartTimeNs(key) - MAX_TOTALS_AGE_NS, rejection.endTimeNs());
      for (CreditPeriod period : periods) {
        if (period.certain().containsPeriod(window)) {
          checkRule(
              checker.mayExceedLimit(rejection.request(), window, times, period),
              "a credit limit rejects no order that fits",
              rejection,
              period);
          checkedCount++;
        }
      }
    }
    return checkedCount;
  }

  /** Counts each shard with the highest exposure that it can have had, on any day. */
  private boolean mayExceedLimit(
      Request buy, Period window, ReportTimes times, CreditPeriod period) {
    for (int day = 0; day <= closeEpochs.size(); day++) {
      long gross = buy.price() * buy.quantity();
      long netLong = gross;
      for (List<Step> steps :
          stepsByFirmDay.getOrDefault(new FirmDay(buy.key().firm(), day), Map.of()).values()) {
        gross -= findLowestValue(steps, position -> -position.getGross(), times, window);
        netLong -= findLowestValue(steps, position -> -position.getLong(), times, window);
      }
      if ((period.maxGross() != 0 && gross > period.maxGross())
          || (period.maxNet() != 0 && netLong > period.maxNet())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the order has taken an exposure over its limit. */
  private static boolean checkBound(
      Step step, Map<Integer, List<Step>> stepsByShard, ReportTimes times, CreditPeriod period) {
    boolean overshoots = false;
    for (int index = 0; index < EXPOSURES.size(); index++) {
      ToLongFunction<Position> exposure = EXPOSURES.get(index);
      long limit = index == 0 ? period.maxGross() : period.maxNet();
      if (limit == 0 || exposure.applyAsLong(step.after()) <= exposure.applyAsLong(step.before())) {
        continue;
      }
      ToLongFunction<Position> chosen =
          position -> exposure.applyAsLong(position) - position.unchosenValue();
      long total = chosen.applyAsLong(step.after());
      for (Map.Entry<Integer, List<Step>> shard : stepsByShard.entrySet()) {
        if (shard.getKey() != OrderIds.getShard(step.report().orderId())) {
          total += findLowestValue(shard.getValue(), chosen, times, times.getPeriod(step.report()));
        }
      }
      checkRule(
          total <= (index == 0 ? period.grossBound() : period.netBound()),
          "no order takes an exposure above the bound that its limit has",
          "exposure " + index + " is at least " + total,
          step,
          period);
      overshoots |= total > limit;
    }
    return overshoots;
  }

  private static long findLowestValue(
      List<Step> steps, ToLongFunction<Position> exposure, ReportTimes times, Period period) {
    long lowestValue = 0;
    for (Step step : steps) {
      long value = exposure.applyAsLong(step.after());
      if (times.getLatestTimeNs(step.report()) < period.startTimeNs()) {
        lowestValue = value;
      } else if (times.getEarliestTimeNs(step.report()) <= period.endTimeNs()) {
        lowestValue = Math.min(lowestValue, value);
      }
    }
    return lowestValue;
  }

  private static void checkRefusal(
      History history, Submission submission, List<CreditPeriod> periods) {
    if (submission.reason() != Reason.CREDIT_LIMIT) {
      return;
    }
    var sent =
        new Period(history.getFirstStartTimeNs(submission.request().key()), submission.endTimeNs());
    checkRule(
        submission.request().action() != Action.CANCEL
            && periods.stream()
                .anyMatch(
                    period ->
                        period.maxGross() + period.maxNet() > 0
                            && period.firms().contains(submission.request().key().firm())
                            && period.possible().overlapsPeriod(sent)),
        "a credit limit rejects only orders and replaces of its firms, while it is in force",
        submission);
  }

  private void addReport(Report report) {
    if (report.kind() == ReportKind.ACCEPTED || report.kind() == ReportKind.REPLACED) {
      confirmationsByOrderId.put(report.orderId(), report);
    }
    long limitPrice = confirmationsByOrderId.getOrDefault(report.orderId(), report).price();
    boolean isLimitBuy = report.side() == Side.BUY && limitPrice != Prices.NONE;
    long openValue =
        Math.max(limitPrice, isLimitBuy ? 0 : minOpenPrice) * report.remainingQuantity();
    long openChange = openValue - openValuesByOrderId.getOrDefault(report.orderId(), 0L);
    openValuesByOrderId.put(report.orderId(), openValue);
    long tradedValue = report.kind() == ReportKind.FILL ? report.price() * report.quantity() : 0;
    long unchosenValue = report.auctionFill() ? Math.max(0, tradedValue + openChange) : 0;
    addStep(report, tradedValue, openChange, unchosenValue);
  }

  private void addStep(Report report, long tradedValue, long openChange, long unchosenValue) {
    int day = (int) closeEpochs.stream().filter(epoch -> epoch < report.epoch()).count();
    List<Step> steps =
        stepsByFirmDay
            .computeIfAbsent(new FirmDay(report.firm(), day), _ -> new TreeMap<>())
            .computeIfAbsent(OrderIds.getShard(report.orderId()), _ -> new ArrayList<>());
    Position before = steps.isEmpty() ? Position.EMPTY : steps.getLast().after();
    steps.add(
        new Step(
            report,
            before,
            before.addChanges(report.side(), tradedValue, openChange, unchosenValue)));
  }
}
