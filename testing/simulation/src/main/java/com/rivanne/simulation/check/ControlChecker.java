package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.simulation.history.BulkCancel;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Restriction;
import com.rivanne.simulation.history.Submission;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks mass cancel, cancel-on-disconnect, self-trade prevention and the operator's controls. */
public final class ControlChecker {
  private static final Set<Reason> CONTROL_REASONS =
      EnumSet.of(
          Reason.INSTRUMENT_HALTED,
          Reason.INSTRUMENT_DELISTED,
          Reason.MARKET_CLOSED,
          Reason.PRICE_BAND,
          Reason.FIRM_BLOCKED,
          Reason.FIRM_QUANTITY_LIMIT,
          Reason.FIRM_VALUE_LIMIT);

  private final History history;
  private final List<Report> reports;
  private final ReportIndex index;
  private final ReportTimes times;

  ControlChecker(History history, List<Report> reports, ReportIndex index, ReportTimes times) {
    this.history = history;
    this.reports = reports;
    this.index = index;
    this.times = times;
  }

  /** Returns whether no order is live that only cancel-on-disconnect sessions have sent. */
  public static boolean areMonitoredOrdersEnded(History history, List<Report> reports) {
    Map<Long, Report> lastReportByOrderId = new HashMap<>();
    reports.forEach(report -> lastReportByOrderId.put(report.orderId(), report));
    return lastReportByOrderId.values().stream()
        .filter(report -> report.remainingQuantity() > 0)
        .noneMatch(
            report ->
                history.getSubmissions(report.getKey()).stream()
                    .allMatch(ControlChecker::isMonitored));
  }

  void checkControls() {
    reports.forEach(this::checkCancellation);
    for (int position = 1; position < reports.size(); position++) {
      checkSelfTrade(reports.get(position - 1), reports.get(position));
    }
    history.getBulkCancels().forEach(this::checkBulkCancel);
    history.getRestrictions().forEach(this::checkRestriction);
    history.getKeys().forEach(key -> history.getSubmissions(key).forEach(this::checkRejection));
  }

  private void checkCancellation(Report report) {
    CancelCause cause = report.cancelCause();
    if (cause == CancelCause.DISCONNECT) {
      checkRule(
          history.getSubmissions(report.getKey()).stream().anyMatch(ControlChecker::isMonitored),
          "a disconnect cancels only the orders of a session that asked for it",
          report);
    } else if (cause == CancelCause.PRICE_BAND) {
      checkRule(
          history.getRestrictions().stream()
              .anyMatch(
                  band ->
                      band.reason() == Reason.PRICE_BAND
                          && band.scope().test(report.getKey(), report.quantity())
                          && (report.price() == Prices.NONE
                              || band.bandComparison().applyAsInt(report.price())
                                  == (report.side() == Side.BUY ? 1 : -1))
                          && band.possible().startTimeNs() <= times.getLatestTimeNs(report)
                          && band.possible().endTimeNs() >= times.getEarliestTimeNs(report)),
          "a band cancels only a market order or one priced through it, and only while it is in force",
          report);
    } else if (cause == CancelCause.MASS_CANCEL || cause == CancelCause.FIRM_BLOCKED) {
      checkRule(
          history.getBulkCancels().stream()
              .anyMatch(
                  cancel ->
                      cancel.getCause() == cause
                          && cancel.coversOrder(report)
                          && cancel.getStartTimeNs() <= times.getLatestTimeNs(report)
                          && cancel.getEndTimeNs() >= times.getEarliestTimeNs(report)),
          "a mass cancel or a block cancels only its own orders, and none after its first success",
          report);
    }
  }

  private void checkSelfTrade(Report aggressor, Report next) {
    if (aggressor.aggressor()
        && next.instrumentId() == aggressor.instrumentId()
        && next.firm() == aggressor.firm()) {
      Request request = history.getSubmissions(aggressor.getKey()).getFirst().request();
      checkRule(
          request.selfTradePrevention() == SelfTradePrevention.NONE,
          "an order with self-trade prevention does not trade with its own firm",
          request,
          aggressor);
    }
  }

  private void checkBulkCancel(BulkCancel cancel) {
    checkRule(cancel.getReportedCounts().size() <= 1, "P1: a retry gets the first result", cancel);
    if (cancel.getReportedCounts().isEmpty()) {
      return;
    }
    for (Report order : index.getConfirmations().values()) {
      if (cancel.coversOrder(order) && times.getLatestTimeNs(order) < cancel.getStartTimeNs()) {
        Report last = index.getReports(order.orderId()).getLast();
        checkRule(
            last.remainingQuantity() == 0 && times.getEarliestTimeNs(last) <= cancel.getEndTimeNs(),
            "no earlier order outlives a mass cancel or a block",
            cancel,
            last);
      }
    }
  }

  private void checkBand(Restriction band) {
    for (Report fill : reports) {
      checkRule(
          fill.kind() != ReportKind.FILL
              || !band.scope().test(fill.getKey(), fill.quantity())
              || band.bandComparison().applyAsInt(fill.price()) == 0
              || times.getEarliestTimeNs(fill) <= band.certain().startTimeNs()
              || times.getLatestTimeNs(fill) >= band.certain().endTimeNs(),
          "nothing trades outside a band in force",
          band,
          fill);
    }
  }

  private void checkRestriction(Restriction restriction) {
    if (restriction.reason() == Reason.PRICE_BAND) {
      checkBand(restriction);
      return;
    }
    for (Report order : index.getConfirmations().values()) {
      boolean isExempt =
          (restriction.reason() == Reason.INSTRUMENT_HALTED
                  || restriction.reason() == Reason.MARKET_CLOSED)
              ? isReduction(order)
              : restriction.reason() == Reason.FIRM_VALUE_LIMIT
                  && findHighestPrice(order) * order.quantity() <= restriction.maxValue();
      checkRule(
          isExempt
              || !restriction.scope().test(order.getKey(), order.quantity())
              || times.getEarliestTimeNs(order) <= restriction.certain().startTimeNs()
              || times.getLatestTimeNs(order) >= restriction.certain().endTimeNs(),
          "no order is accepted against a control in force",
          restriction,
          order);
    }
  }

  /** Returns whether a replace keeps the price of its order and does not raise the quantity. */
  private boolean isReduction(Report confirmation) {
    return index.getReports(confirmation.orderId()).stream()
        .filter(
            report -> report.kind() == ReportKind.ACCEPTED || report.kind() == ReportKind.REPLACED)
        .takeWhile(report -> !report.equals(confirmation))
        .reduce((_, later) -> later)
        .filter(
            previous ->
                previous.price() == confirmation.price()
                    && previous.quantity() >= confirmation.quantity())
        .isPresent();
  }

  /** Returns the highest of a request's limit and the prices of its fills as the aggressor. */
  private long findHighestPrice(Report confirmation) {
    return index.getReports(confirmation.orderId()).stream()
        .filter(report -> report.aggressor() && report.getKey().equals(confirmation.getKey()))
        .mapToLong(Report::price)
        .reduce(confirmation.price(), Math::max);
  }

  private void checkRejection(Submission submission) {
    Request request = submission.request();
    if (CONTROL_REASONS.contains(submission.reason())) {
      checkRule(
          history.getRestrictions().stream()
              .anyMatch(
                  restriction ->
                      restriction.reason() == submission.reason()
                          && restriction.scope().test(request.key(), request.quantity())
                          && restriction.possible().startTimeNs() <= submission.endTimeNs()
                          && restriction.possible().endTimeNs()
                              >= history.getFirstStartTimeNs(request.key())),
          "a control rejects nothing before it is set or after it is lifted",
          submission);
    }
  }

  private static boolean isMonitored(Submission submission) {
    return submission.session().cancelsOnDisconnect();
  }
}
