/**
 * The connectivity and rate usage that gateways exchange.
 *
 * <h2>Partitions</h2>
 *
 * <p>Every 100 ms, the gateways tell each other how many shards they are connected to. A shard
 * counts while its leader is reachable. Without a leader, it counts for 1 s more if a majority of
 * its replicas is reachable.
 *
 * <table>
 *   <caption>Partitions</caption>
 *   <tr><th>State<th>When<th>Effect
 *   <tr><td>Isolated<td>For 400 ms, no shard counts, and another gateway has one or is
 *       silent<td>All sessions end at once
 *   <tr><td>Degraded<td>For 3 s, at least half of the gateways have had more shards<td>Sessions
 *       leave as in a planned stop
 * </table>
 *
 * <table>
 *   <caption>Partitions</caption>
 *   <tr><th>Partition<th>Longest wait of an order
 *   <tr><td>A leader from one or all gateways, in either or both directions<td>1.5 s
 *   <tr><td>A leader's entries or their acknowledgements, while heartbeats pass<td>1.2 s
 *   <tr><td>A gateway from all matching nodes, or from all nodes<td>1.7 s
 * </table>
 *
 * <p>These are virtual times of {@code PartitionTest} over seeds 1 to 12 ({@code
 * -Dpartition.seedCount=12}), with election timeouts of 150 to 500 ms. Java sessions return to a
 * gateway that works again.
 */
package com.rivanne.gateway.peer;
