package com.rivanne.client;

import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReferenceData;
import java.math.BigDecimal;

/**
 * One firm's settled change of one asset in one epoch.
 *
 * @param asset {@link #CASH} or a symbol
 */
public record Net(long epoch, int firm, String asset, BigDecimal change) {
  public static final String CASH = NetChange.CASH_SYMBOL;

  static Net copyOf(NetChange source, ReferenceData referenceData) {
    boolean cash = source.getAsset() == NetChange.CASH;
    return new Net(
        source.getEpoch(),
        source.getFirm(),
        cash ? CASH : referenceData.getSymbol(source.getAsset()),
        cash ? Prices.toDecimal(source.getChange()) : new BigDecimal(source.getChange()));
  }
}
