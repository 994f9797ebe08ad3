package com.rivanne.protocol;

/**
 * A tradable instrument, as clients see it.
 *
 * @param id 0-based index in the venue's list
 * @param tickSize price increment, in units of 0.0001
 */
public record Instrument(int id, String symbol, long tickSize, int shard) {}
