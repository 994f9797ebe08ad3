package com.rivanne.verification.check;

import com.rivanne.client.Net;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Nets fills for the checkers of the simulation, the fault tests and the system tests, with no code
 * of the ledger or the audit.
 */
public final class ExpectedNets {
  private final Map<Account, BigDecimal> changes = new LinkedHashMap<>();

  /** {@code asset} is {@link Net#CASH} or the name of an instrument. */
  public record Account(long epoch, long firm, String asset) {
    public static Account of(Net net) {
      return new Account(net.epoch(), net.firm(), net.asset());
    }
  }

  /**
   * Adds one side of a trade to the instrument's {@code account}, and to the firm's cash. A bust
   * has a negative quantity.
   */
  public void addFill(Account account, Side side, long quantity, BigDecimal price) {
    BigDecimal position = BigDecimal.valueOf(side == Side.BUY ? quantity : -quantity);
    changes.merge(account, position, BigDecimal::add);
    changes.merge(
        new Account(account.epoch(), account.firm(), Net.CASH),
        position.multiply(price).negate(),
        BigDecimal::add);
  }

  /** Returns a mutable copy of the changes, including those that sum to zero. */
  public Map<Account, BigDecimal> copyChanges() {
    return new LinkedHashMap<>(changes);
  }
}
