/**
 * Reads the shards' histories and the ledger for the operator.
 *
 * <h2>Fills and nets</h2>
 *
 * <p>{@code fills} asks each shard's leader for a linearizable head, then reads pages from any
 * replica, and prints them by epoch and shard. A binary search over the blocks finds the bounds of
 * an epoch range. With {@code --follow} it then polls each shard every 100 ms, and keeps retrying
 * one that does not answer, also at its start. Only each instrument's order is defined from the
 * first poll or retry on. {@code nets} reads from any ledger replica. Both fail over without gap or
 * repeat, and exit 1 if a group stays unreadable for {@code --timeout} (15 s). Only the operator's
 * certificate can read two-sided fills.
 */
package com.rivanne.operator.read;
