/**
 * The process of one node: its sockets, files, listeners and shutdown.
 *
 * <h2>The restore ID</h2>
 *
 * <p>The machine with the first ledger node draws a <b>restore ID</b>, which is in {@code
 * restore.toml}. Two processes connect only if they agree on it. An operator's bundle obtains it
 * from that node with its first command. Every other machine does at its first start, and until
 * then appears as {@code down}. It is refused, and logs {@code Cannot join the restore}, if it has
 * another backup or if one of its nodes has already joined from another directory. To repeat a
 * restore that has run, repeat it on every machine.
 *
 * <h2>Pinning</h2>
 *
 * <p>With six or more CPUs, and no more event loops than CPUs, {@code up} pins each matching and
 * gateway loop to a CPU of its own. So do {@code load}, the systemd unit, and {@code rivanne node
 * --pin-loops}, unless the host or its CPU quota has fewer than two CPUs for each loop of the
 * process. The loop counts of {@code deploy} exceed that, and on hosts of 8 cores unpinned loops
 * have the lower latency. From 16 CPUs on, the last one is reserved for the log writers of matching
 * nodes; route the disk's interrupts to it. A node that starts beside pinned loops keeps all its
 * threads on its own loops' CPUs until it has caught up, for at most 45 s. A pinned loop polls
 * instead of sleeping while it reads more than 2,000 times a second, so under load it shows as a
 * full core. Use {@code rivanne_loop_busy_seconds_total} to see its real load.
 *
 * <h2>Warm-up</h2>
 *
 * <p>A node that starts in an idle cluster warms up for about 16 s. It runs a small private cluster
 * in its own process, and sends it every kind of request while shards move, sessions reconnect and
 * event loops stall. A ledger node settles mock fills in a private ledger. The node serves
 * meanwhile, and pins its loops afterwards. {@code up} and {@code restart} wait for the warm-ups of
 * the nodes that they start.
 *
 * <table>
 *   <caption>Warm-up</caption>
 *   <tr><th>Aspect<th>Behavior
 *   <tr><td>Applies<td>With pinned loops, 32 or more shards, and two CPUs plus four for each
 *       matching node and gateway of the host. The JVM option {@code -Drivanne.warmUp=true} or
 *       {@code false} overrides these rules.
 *   <tr><td>Needs<td>1 GiB of free heap, and for each such node 1 GiB of disk beyond {@code
 *       min_free_disk_mib}
 *   <tr><td>Ends early<td>Once the gateways have answered 1,000 requests, after a failure, or after
 *       a minute. The node logs the outcome and continues.
 *   <tr><td>Isolation<td>Loopback ports, and its own certificate authority and token. It shows in
 *       no event and, apart from the JVM's own, in no metric.
 *   <tr><td>Files<td>In {@code nodes/NAME/warm-up}, which the node deletes at the end, or at its
 *       next start if it was killed.
 * </table>
 */
package com.rivanne.server;
