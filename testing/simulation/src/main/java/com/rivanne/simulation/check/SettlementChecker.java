package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.simulation.history.Net;
import com.rivanne.simulation.history.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Recomputes every epoch's nets from the fills (P3). Both sides of each trade are among the fills,
 * so equality also shows that each epoch sums to zero.
 */
final class SettlementChecker {
  private record Account(long epoch, int firm, int asset) {}

  private SettlementChecker() {}

  static void checkNets(List<Report> reports, List<Net> nets, long lastEpoch) {
    Map<Account, Long> differences = new HashMap<>();
    for (Report report : reports) {
      if (report.kind() == ReportKind.FILL) {
        long position = report.side() == Side.BUY ? report.quantity() : -report.quantity();
        differences.merge(
            new Account(report.epoch(), report.firm(), report.instrumentId()), position, Long::sum);
        differences.merge(
            new Account(report.epoch(), report.firm(), NetChange.CASH),
            -position * report.price(),
            Long::sum);
      }
    }
    for (Net net : nets) {
      if (net.epoch() <= lastEpoch) {
        differences.merge(
            new Account(net.epoch(), net.firm(), net.asset()), -net.change(), Long::sum);
      }
    }
    differences.values().removeIf(difference -> difference == 0);
    checkRule(differences.isEmpty(), "P3: each fill settles once, in its epoch", differences);
  }
}
