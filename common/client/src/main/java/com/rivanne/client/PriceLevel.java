package com.rivanne.client;

import com.rivanne.protocol.Side;
import java.math.BigDecimal;

/** The total quantity that rests at one price. */
public record PriceLevel(Side side, BigDecimal price, long quantity) {}
