package com.rivanne.client;

import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An anonymous trade.
 *
 * @param sequence counts the instrument's trades from 1, as {@link Report#fillSequence} does
 * @param aggressorSide null for a trade of an auction
 * @param time null for a trade from before cluster version 2
 */
public record Trade(
    String instrument,
    long sequence,
    @Nullable Side aggressorSide,
    BigDecimal price,
    long quantity,
    @Nullable Instant time) {}
