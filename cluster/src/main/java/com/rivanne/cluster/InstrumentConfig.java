package com.rivanne.cluster;

/**
 * A tradable instrument.
 *
 * @param id index in {@link ClusterConfig#instruments()}
 * @param tickSize price increment, in units of 0.0001
 */
public record InstrumentConfig(int id, String symbol, long tickSize, int shard) {}
