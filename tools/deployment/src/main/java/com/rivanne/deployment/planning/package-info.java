/**
 * Plans the nodes of a local cluster, or of a list of hosts.
 *
 * <h2>The shares of a local cluster</h2>
 *
 * <table>
 *   <caption>The shares of a local cluster</caption>
 *   <tr><th>Role<th>Share of cores, as event loops<th>Share of memory, as maximum heap<th>Heap
 *       limit of one node
 *   <tr><td>Matching<td>Half, and one more<td>35%<td>12 GiB
 *   <tr><td>Ledger<td>One loop each<td>20%<td>3 GiB
 *   <tr><td>Gateway<td>3/16, and 1/4 with more than three gateways<td>10%<td>3 GiB
 * </table>
 *
 * <p>A node gets 1 to 8 loops and at least 256 MiB, or 9 MiB for each of its shards. With 64
 * shards, it touches all of its heap at start; with fewer, proportionally less. If the starting
 * nodes would touch over 80% of the host's available memory, as beside another cluster, {@code up}
 * warns and starts them with half of it. Those heaps grow under load, so do not load two clusters
 * on one machine.
 */
package com.rivanne.deployment.planning;
