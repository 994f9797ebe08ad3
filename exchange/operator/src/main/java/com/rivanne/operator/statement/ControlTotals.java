package com.rivanne.operator.statement;

import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;

/** The count and the gross sums of the {@link FillLeg}s of a statement. Busts reduce the sums. */
public record ControlTotals(
    long legCount,
    BigDecimal boughtQuantity,
    BigDecimal soldQuantity,
    BigDecimal cashPaid,
    BigDecimal cashReceived) {
  static final ControlTotals ZERO =
      new ControlTotals(
          0, BigDecimal.ZERO, BigDecimal.ZERO, Prices.toDecimal(0), Prices.toDecimal(0));

  ControlTotals addLeg(FillLeg leg) {
    BigDecimal quantity = BigDecimal.valueOf(leg.quantity());
    BigDecimal cash = leg.price().multiply(quantity);
    return leg.side() == Side.BUY
        ? new ControlTotals(
            legCount + 1,
            boughtQuantity.add(quantity),
            soldQuantity,
            cashPaid.add(cash),
            cashReceived)
        : new ControlTotals(
            legCount + 1,
            boughtQuantity,
            soldQuantity.add(quantity),
            cashPaid,
            cashReceived.add(cash));
  }
}
