package com.rivanne.protocol.wire;

import com.rivanne.protocol.Side;

/**
 * What a query tells of an accepted order.
 *
 * @param price its latest limit in units of 0.0001, or 0 for a market order
 * @param remainingQuantity 0 unless the order is live
 */
public record OrderTerms(Side side, long price, long remainingQuantity) {}
