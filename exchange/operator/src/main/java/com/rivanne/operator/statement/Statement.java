package com.rivanne.operator.statement;

import com.rivanne.operator.read.EpochRange;
import java.math.BigDecimal;
import java.util.List;

/**
 * One firm's cash and positions before and after a range of settled epochs.
 *
 * @param lines cash first, then instruments by ID; none for an asset whose balances are both zero
 */
public record Statement(int firm, EpochRange range, List<Line> lines) {
  /**
   * The balances of one asset. Cash has four decimals, and a position has none.
   *
   * @param asset {@code CASH} or a symbol
   */
  public record Line(String asset, BigDecimal opening, BigDecimal closing) {
    public BigDecimal getChange() {
      return closing.subtract(opening);
    }
  }
}
