package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.Net;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Nets fills in the plainest way, with no code of the ledger or the audit. */
final class NetsModel {
  private final Map<Account, BigDecimal> changes = new HashMap<>();

  private NetsModel() {}

  /** Checks that {@code nets} are exactly the non-zero changes that {@code fills} cause. */
  static void assertNetsMatchFills(List<Net> nets, List<CsvRow> fills) {
    NetsModel model = new NetsModel();
    fills.forEach(model::addFill);
    Map<Long, BigDecimal> cashByEpoch = new HashMap<>();
    for (Net net : nets) {
      BigDecimal expected = model.changes.remove(new Account(net.epoch(), net.firm(), net.asset()));
      assertThat(expected).as(net::toString).isEqualByComparingTo(net.change());
      if (net.asset().equals(Net.CASH)) {
        cashByEpoch.merge(net.epoch(), net.change(), BigDecimal::add);
      }
    }
    model.changes.values().removeIf(change -> change.signum() == 0);
    assertThat(model.changes).as("changes that the ledger lacks").isEmpty();
    assertThat(cashByEpoch.values()).allMatch(sum -> sum.signum() == 0);
  }

  private void addFill(CsvRow fill) {
    addPurchase(fill, fill.getLong("buy_firm"), fill.getDecimal("quantity"));
    addPurchase(fill, fill.getLong("sell_firm"), fill.getDecimal("quantity").negate());
  }

  private void addPurchase(CsvRow fill, long firm, BigDecimal quantity) {
    long epoch = fill.getLong("epoch");
    BigDecimal cost = quantity.multiply(fill.getDecimal("price"));
    changes.merge(new Account(epoch, firm, fill.getText("instrument")), quantity, BigDecimal::add);
    changes.merge(new Account(epoch, firm, Net.CASH), cost.negate(), BigDecimal::add);
  }

  private record Account(long epoch, long firm, String asset) {}
}
