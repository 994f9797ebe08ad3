package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.operator.statement.Statement;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.Reason;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Net;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.RequestDays;
import com.rivanne.simulation.history.RequestDays.DatedResult;
import com.rivanne.simulation.history.Subscription;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Checks the closes of trading days and the statements against the reports and nets. */
public final class DayChecker {
  private DayChecker() {}

  public static void checkExpiry(List<Report> reports, List<Long> closeEpochs) {
    NavigableSet<Long> closes = new TreeSet<>(closeEpochs);
    Map<Long, Report> acceptancesOfLiveOrders = new HashMap<>();
    for (Report report : reports) {
      Report acceptance = acceptancesOfLiveOrders.computeIfAbsent(report.orderId(), _ -> report);
      checkRule(
          closes.subSet(acceptance.epoch(), report.epoch()).isEmpty(),
          "an order has no event after its day",
          acceptance,
          report);
      checkRule(
          report.cancelCause() != CancelCause.DAY_CLOSED || closes.contains(report.epoch()),
          "an order expires in the last epoch of a day",
          report,
          closes);
      if (report.remainingQuantity() == 0) {
        acceptancesOfLiveOrders.remove(report.orderId());
      }
    }
    for (Report acceptance : acceptancesOfLiveOrders.values()) {
      checkRule(
          closes.ceiling(acceptance.epoch()) == null,
          "no order outlives its day",
          acceptance,
          closes);
    }
  }

  /** Checks each result's day, and that no refusal hides a result which is not archived. */
  public static void checkResultDays(
      History history, List<Report> reports, List<Long> closeEpochs) {
    List<DatedResult> results = history.getTradingDays().getResults();
    NavigableSet<Long> closes = new TreeSet<>(closeEpochs);
    Map<Request.Key, Report> confirmations = new ReportIndex(reports).getConfirmations();
    for (DatedResult result : results) {
      checkOriginalDay(history.getTradingDays(), result);
      Report report = confirmations.get(result.request().key());
      if (report == null || !RequestChecker.confirmsRequest(report, result.request())) {
        continue;
      }
      int day = 1 + closes.headSet(report.epoch()).size();
      switch (result.reason()) {
        case NONE ->
            checkRule(result.day() == day, "a result has the day that recorded it", result, report);
        case TRADING_DAY_ARCHIVED, TRADING_DAY_REQUIRED ->
            checkRule(
                // A refusal hides nothing if another attempt executes the request afterwards.
                day <= result.archivableDay()
                    || (report.epoch() > result.highestOpenEpoch()
                        && hasUnrefusedAttempt(history, result.request())),
                "a retry gets the first result until the day that recorded it is archived",
                result,
                report);
        default -> {}
      }
    }
  }

  private static void checkOriginalDay(RequestDays days, DatedResult result) {
    Request request = result.request();
    Request.Key key = request.key();
    Request.Key originalKey = RequestDays.getOriginalKey(request);
    DaySource source = RequestDays.selectSource(key);
    // A firm that names no day has IDs that are unique across days.
    boolean comparesDays =
        source == DaySource.CALLER
            || (source == DaySource.SESSION
                && RequestDays.selectSource(originalKey) == DaySource.CALLER);
    checkRule(
        result.reason() != Reason.NONE
            || !comparesDays
            || days.findSendDay(originalKey) <= days.findSendDay(key),
        "a cancel or replace changes no order of a later day",
        result);
  }

  private static boolean hasUnrefusedAttempt(History history, Request request) {
    long attemptCount =
        history.getSubmissions(request.key()).stream()
            .filter(submission -> submission.request().equals(request))
            .count();
    long refusalCount =
        history.getTradingDays().getResults().stream()
            .filter(result -> result.request().equals(request) && result.reason() != Reason.NONE)
            .count();
    return attemptCount > refusalCount;
  }

  public static void checkStatement(
      Statement statement, List<Net> nets, IntFunction<String> assetNames) {
    checkBalances(
        statement,
        Statement.Line::opening,
        sumNets(nets, statement.firm(), statement.range().firstEpoch() - 1, assetNames));
    checkBalances(
        statement,
        Statement.Line::closing,
        sumNets(nets, statement.firm(), statement.range().lastEpoch(), assetNames));
  }

  /** Checks that a reader from the oldest position received exactly what is not archived. */
  public static void checkRetainedStream(
      Subscription actual, Subscription reference, long archivedEpoch, long lastEpoch) {
    var expected =
        new Subscription(
            reference.firms(),
            reference.topicMask(),
            reference.reports().stream().filter(report -> report.epoch() > archivedEpoch).toList(),
            reference.busts().stream().filter(bust -> bust.epoch() > archivedEpoch).toList(),
            reference.nets().stream().filter(net -> net.epoch() > archivedEpoch).toList());
    SubscriptionChecker.checkSubscription(actual, expected, lastEpoch);
  }

  private static void checkBalances(
      Statement statement,
      Function<Statement.Line, BigDecimal> column,
      Map<String, Long> expected) {
    Map<String, Long> actual = new TreeMap<>();
    statement
        .lines()
        .forEach(
            line -> actual.put(line.asset(), column.apply(line).unscaledValue().longValueExact()));
    actual.values().removeIf(balance -> balance == 0);
    checkRule(
        actual.equals(expected), "a balance is the sum of all earlier nets", statement, expected);
  }

  private static Map<String, Long> sumNets(
      List<Net> nets, int firm, long throughEpoch, IntFunction<String> assetNames) {
    Map<String, Long> sums = new TreeMap<>();
    for (Net net : nets) {
      if (net.firm() == firm && net.epoch() <= throughEpoch) {
        sums.merge(assetNames.apply(net.asset()), net.change(), Long::sum);
      }
    }
    sums.values().removeIf(sum -> sum == 0);
    return sums;
  }
}
