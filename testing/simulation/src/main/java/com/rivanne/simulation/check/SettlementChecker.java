package com.rivanne.simulation.check;

import static com.rivanne.client.Net.CASH;
import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.ReportKind;
import com.rivanne.simulation.history.Net;
import com.rivanne.simulation.history.Report;
import com.rivanne.verification.check.ExpectedNets;
import com.rivanne.verification.check.ExpectedNets.Account;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;

/**
 * Recomputes every epoch's nets from the fills (P3). Both sides of each trade are among the fills,
 * so equality also shows that each epoch sums to zero.
 */
public final class SettlementChecker {

  private SettlementChecker() {}

  /** {@code transfers} are those of splits. */
  public static void checkNets(
      List<Report> reports,
      List<Report> busts,
      List<Net> transfers,
      List<Net> nets,
      long lastEpoch) {
    ExpectedNets expected = new ExpectedNets();
    for (Report report : reports) {
      if (report.kind() == ReportKind.FILL) {
        expected.addFill(
            createAccount(report.epoch(), report.firm(), report.instrumentId()),
            report.side(),
            report.quantity(),
            BigDecimal.valueOf(report.price()));
      }
    }
    for (Report bust : busts) {
      expected.addFill(
          createAccount(bust.epoch(), bust.firm(), bust.instrumentId()),
          bust.side(),
          -bust.quantity(),
          BigDecimal.valueOf(bust.price()));
    }
    Map<Account, BigDecimal> differences = expected.copyChanges();
    for (Net transfer : transfers) {
      differences.merge(
          createAccount(transfer.epoch(), transfer.firm(), transfer.asset()),
          BigDecimal.valueOf(transfer.change()),
          BigDecimal::add);
    }
    for (Net net : nets) {
      if (net.epoch() <= lastEpoch) {
        differences.merge(
            createAccount(net.epoch(), net.firm(), net.asset()),
            BigDecimal.valueOf(-net.change()),
            BigDecimal::add);
      }
    }
    differences.values().removeIf(difference -> difference.signum() == 0);
    checkRule(
        differences.isEmpty(),
        "P3: each fill, bust and split settles once, in its epoch",
        differences);
  }

  private static Account createAccount(long epoch, int firm, int asset) {
    return new Account(epoch, firm, asset == NetChange.CASH ? CASH : "instrument " + asset);
  }
}
