/**
 * Restores, runs, snapshots and replaces a replica's state machine, and compares it with its peers.
 *
 * <h2>Cluster versions and state digests</h2>
 *
 * <p>Every 100 ms each replica tells its group the highest version that it can run. A leader starts
 * the highest version that <em>every</em> member has reported within the last second, so a replica
 * that is down holds it back. Until then an upgraded node can be rolled back. Version 5 needs no
 * report, because no node without it can connect.
 *
 * <p>Every 100 ms, each replica also sends a rolling 64-bit digest of its state, which its peers
 * compare with their own at that log index. A replica halts only if it differs from a digest that a
 * majority shares, which takes two rounds of reports. Without such a majority nothing halts, and
 * {@code status} reports the difference.
 *
 * <table>
 *   <caption>Cluster versions and state digests</caption>
 *   <tr><th>Group<th>The digest covers, after every entry
 *   <tr><td>Shard<td>Each request's reason and order ID; the report sequence, the number of live
 *       orders, the fills' net digest, the open epoch and the revision of the controls
 *   <tr><td>Ledger<td>The settled epoch, its hash, the number of credential changes, and the
 *       schedule of trading days
 * </table>
 *
 * <p>Digests detect a divergence and do not prevent it: a leader answers before its followers have
 * applied the entry. The ledger settles only fills that a majority of the shard reports equally.
 * {@code ./rivanne audit} compares the replicas' whole histories.
 */
package com.rivanne.replication.machine;
