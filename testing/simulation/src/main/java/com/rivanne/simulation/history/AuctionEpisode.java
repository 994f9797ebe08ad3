package com.rivanne.simulation.history;

import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.protocol.AuctionType;
import com.rivanne.simulation.history.Restriction.Period;
import org.jspecify.annotations.Nullable;

/**
 * An auction that the operator started and ended, or volatility ranges that it set and lifted.
 *
 * @param type {@link AuctionType#VOLATILITY} for ranges
 * @param ranges null for an auction
 * @param possible from the first command's start until the instrument was seen trading again
 * @param certain from the first command's success to the start of the command that ends it
 */
public record AuctionEpisode(
    int instrumentId,
    AuctionType type,
    long referencePrice,
    @Nullable VolatilityRanges ranges,
    Period possible,
    Period certain) {}
