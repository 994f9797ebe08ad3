/**
 * Runs a node's replicas on its event loops, and serves their files to peers and the operator.
 *
 * <h2>Backlogs</h2>
 *
 * <p>A replica is {@code recovering} while it has more than 2 MiB of committed entries to apply,
 * and accepts no further entries above 16 MiB. A loop with a backlog over 2 MiB takes no further
 * leadership unless a group would otherwise have none. A minority's lag never slows the leader.
 *
 * <h2>Heap limits</h2>
 *
 * <table>
 *   <caption>Heap limits</caption>
 *   <tr><th>Limit<th>Beyond it, the answer is {@code busy}, reason {@code disk_full}, for
 *   <tr><td>Books take two thirds of what the next two rows leave them<td>New day orders of a firm
 *       that holds over 256 and over a quarter of the resting orders of a shard in which the node
 *       votes. {@code status} names the node. A credential's checkpoints may then grow by only
 *       1/4096 of the heap; further swaps get no answer.
 *   <tr><td>Books and filters take two thirds of the maximum heap, or all but 4 GiB if that is
 *       more<td>All new orders and replaces, in every shard in which the node votes. {@code status}
 *       names the node.
 *   <tr><td>Books take over an eighth of it, and with filters and caches seven eighths, or all but
 *       2 GiB if that is more<td>The same
 *   <tr><td>Filters take half of it, or all but 4 GiB if that is more<td>The same
 *   <tr><td>After a full collection, the live heap leaves less than a fifth of it (at most 2 GiB),
 *       or than the largest snapshot needs (at most a third)<td>The same
 * </table>
 *
 * <p>A node refuses to start with less than 9 MiB of heap for each of its shards, or if its caches
 * and the books and filters of its snapshots would take over seven eighths of it. Its message names
 * the option that sets the heap.
 */
package com.rivanne.replication.host;
