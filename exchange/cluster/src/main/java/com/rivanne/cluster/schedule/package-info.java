/**
 * The trading schedule, and the state with which the ledger runs it.
 *
 * <h2>Steps</h2>
 *
 * <p>The ledger's leader logs each step when its clock reaches it. Every cut repeats the latest
 * step, and each shard logs and applies it once, about 0.2 s after its time. No replica reads a
 * clock to apply either entry, and a step never goes back in time.
 */
package com.rivanne.cluster.schedule;
