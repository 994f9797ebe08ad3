package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.Net;
import com.rivanne.protocol.Side;
import com.rivanne.verification.check.ExpectedNets;
import com.rivanne.verification.check.ExpectedNets.Account;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares nets with the rows of the {@code fills} command. */
final class NetsModel {

  private NetsModel() {}

  /** Checks that {@code nets} are exactly the non-zero changes that {@code fills} cause. */
  static void assertNetsMatchFills(List<Net> nets, List<CsvRow> fills) {
    Map<Account, BigDecimal> changes = computeChanges(fills);
    Map<Long, BigDecimal> cashByEpoch = new HashMap<>();
    for (Net net : nets) {
      BigDecimal expected = changes.remove(Account.of(net));
      assertThat(expected).as(net::toString).isEqualByComparingTo(net.change());
      if (net.asset().equals(Net.CASH)) {
        cashByEpoch.merge(net.epoch(), net.change(), BigDecimal::add);
      }
    }
    changes.values().removeIf(change -> change.signum() == 0);
    assertThat(changes).as("changes that the ledger lacks").isEmpty();
    assertThat(cashByEpoch.values()).allMatch(sum -> sum.signum() == 0);
  }

  private static Map<Account, BigDecimal> computeChanges(List<CsvRow> fills) {
    ExpectedNets nets = new ExpectedNets();
    for (CsvRow fill : fills) {
      for (Side side : Side.values()) {
        long firm = fill.getLong(side.getLabel() + "_firm");
        nets.addFill(
            new Account(fill.getLong("epoch"), firm, fill.getText("instrument")),
            side,
            fill.getLong("quantity"),
            fill.getDecimal("price"));
      }
    }
    return nets.copyChanges();
  }
}
