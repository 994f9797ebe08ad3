package com.rivanne.simulation.check;

import com.rivanne.client.BustReport;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import com.rivanne.simulation.history.BustHistory;
import com.rivanne.simulation.history.Report;
import com.rivanne.verification.check.BustRules;
import java.util.List;

/** Checks the busts of a run against its fills and the operator's answers. */
final class BustChecker {
  private BustChecker() {}

  static void checkBusts(BustHistory history, List<Report> reports, List<Report> busts) {
    List<Report> fills =
        reports.stream().filter(report -> report.kind() == ReportKind.FILL).toList();
    TradingCalendar calendar = history.getCalendar();
    new BustRules(
            calendar.closedDays().stream().map(ClosedDay::closeEpoch).toList(),
            calendar.getLastArchivedDay().closeEpoch(),
            Violations::checkRule)
        .checkBusts(
            fills.stream().map(BustChecker::convertFill).toList(),
            busts.stream().map(BustChecker::convertBust).toList(),
            history.getAnswers());
    for (Report bust : busts) {
      Violations.checkRule(
          fills.stream()
              .anyMatch(
                  fill ->
                      fill.sequence() == bust.remainingQuantity()
                          && fill.orderId() == bust.orderId()
                          && fill.fillSequence() == bust.fillSequence()),
          "a bust names the report of its fill",
          bust);
    }
  }

  private static com.rivanne.client.Report convertFill(Report fill) {
    return new com.rivanne.client.Report(
        fill.kind(),
        fill.epoch(),
        fill.firm(),
        Integer.toString(fill.instrumentId()),
        fill.orderId(),
        fill.clientOrderId(),
        fill.side(),
        Prices.toDecimal(fill.price()),
        fill.quantity(),
        fill.remainingQuantity(),
        fill.fillSequence(),
        fill.aggressor(),
        fill.cancelCause(),
        null);
  }

  private static BustReport convertBust(Report bust) {
    return new BustReport(
        bust.epoch(),
        bust.firm(),
        Integer.toString(bust.instrumentId()),
        bust.orderId(),
        bust.clientOrderId(),
        bust.side(),
        Prices.toDecimal(bust.price()),
        bust.quantity(),
        bust.fillSequence(),
        null);
  }
}
