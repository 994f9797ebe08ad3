/**
 * Injects the faults of {@code fault-test} into real processes.
 *
 * <h2>Partitions</h2>
 *
 * <p>Tests partition real processes without privileges: each node reads its own {@code
 * cluster.toml}, which names a loopback proxy for each peer. A blocked proxy withholds data, and
 * the close of a connection, until it is healed. Unlike in a real partition, a new TCP connection
 * still opens, and its TLS handshake stalls instead. Clients and operator commands bypass the
 * proxies.
 *
 * <h2>A run</h2>
 *
 * <p>Up to three faults overlap, each for up to 4 s before the next step, and one in twelve for 13
 * s. A quarter of the rounds start while nodes are still recovering. Disk faults hit one matching
 * node and two ledger nodes, chosen by the seed. A kill, a pause or a network fault counts only
 * once its node is silent or its link has withheld traffic.
 *
 * <p>Within 30 s of healing, every instrument must decide a new order, settlement must advance, and
 * every order, cancel or replace that is still being retried must have a final result, unless a new
 * fault has begun. Every node must be {@code up} within 120 s. No node may exit by itself.
 *
 * <p>{@code fault-test} also closes a trading day about every 15 s, and checks that every order of
 * the day ends by the same epoch. About every 5 s it adds a firm and an instrument, whose first
 * order must get the same acceptance on every retry. {@code record} does neither. Both run opening
 * auctions, whose prices and fills {@code check} recomputes; only the simulation sets volatility
 * ranges.
 */
package com.rivanne.orchestration.faults;
