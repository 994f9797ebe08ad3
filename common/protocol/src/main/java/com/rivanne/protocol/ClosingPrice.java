package com.rivanne.protocol;

/**
 * An instrument's official price at the end of a trading day.
 *
 * @param price in units of 0.0001
 */
public record ClosingPrice(long price, ClosingPriceSource source) {}
