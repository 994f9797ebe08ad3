package com.rivanne.client;

import java.math.BigDecimal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The reversal of an earlier {@link Trade}, whose quantity no longer counts as volume.
 *
 * @param sequence the trade's, as are the price and the quantity
 * @param time the time of the bust
 */
public record TradeBust(
    String instrument, long sequence, BigDecimal price, long quantity, @Nullable Instant time) {}
