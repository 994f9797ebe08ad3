/**
 * Runs a whole cluster in virtual time. docs/contributors/testing.md says how to use it.
 *
 * <h2>A run</h2>
 *
 * <ol>
 *   <li>Start 1 to 4 shards on 3 or 4 matching nodes, 5 ledger nodes and 2 gateways. Each start of
 *       a node draws new sizes for its log segments, snapshots, entries and frames, all of them
 *       small.
 *   <li>Four traders send every kind of request and read report streams, while operators change the
 *       listing, the controls and the credentials, run auctions and volatility ranges, and bust
 *       fills.
 *   <li>Inject overlapping faults for 6 s, and up to 17 s more with a ledger outage or a pause of
 *       all matching nodes. Each seed enables a random subset.
 *   <li>Repair everything. Each step of recovery must then finish within 30 s, and every unknown
 *       request, resent, must get a final result.
 *   <li>Read all reports and nets from the beginning, and check what every client saw against them.
 * </ol>
 *
 * <table>
 *   <caption>A run</caption>
 *   <tr><th>Area<th>Faults
 *   <tr><td>Process<td>Kill, graceful stop, pause (also of all matching nodes for 6 s), forward
 *       clock jump, a heap at or near its limit, a client that stops reading
 *   <tr><td>Topology<td>Load balancing, random moves between event loops, added nodes, and
 *       overlapping replica moves of which each node hears at another time
 *   <tr><td>Release<td>In 20% of the runs, each start of a node upgrades it to the next cluster
 *       version or rolls it back; all are upgraded at the end
 *   <tr><td>Power<td>One node, one role or every node, also between two file operations; unsynced
 *       writes are kept, torn or lost
 *   <tr><td>Network<td>Isolation, partial and one-way partitions, a node cut off from one role
 *       only, Raft entries stalled while heartbeats pass, all shard or ledger replicas separated,
 *       resets, delay
 *   <tr><td>Disk<td>Stalled, full (writes wait), quota exceeded (writes fail), failed sync, flipped
 *       bit, read error, emptied snapshots, wiped, formatted again, rolled back; a flipped bit in a
 *       running node's log; a second process on a copy; the last eight on at most a minority of a
 *       group at a time
 * </table>
 *
 * <p>In 35% of the runs a back office also closes and archives days, reads statements and takes
 * backups during the faults, and itself loses power. Such a run ends by wiping every node and
 * restoring the last backup.
 *
 * <p>The classes of {@code com.rivanne.simulation.check} test the guarantees on what the clients
 * saw. Replicas must also have equal files, equal snapshots at equal indexes, and a passing audit.
 *
 * <p>A node counts as intact once it is {@code up}, so a flipped bit that nothing has read can
 * overlap with another disk fault. If the disks then show that no replica has the original byte
 * ({@code BitFlip}), {@code status} must name the corrupt node. The run puts the byte back and
 * continues with every check.
 *
 * <p>An exception in any node fails the run, unless an injected I/O error caused it.
 *
 * <h2>Delays</h2>
 *
 * <p>A loop takes up to 50 µs to wake, the network 20 to 300 µs, and a worker's task up to 2 ms.
 */
package com.rivanne.simulation;
