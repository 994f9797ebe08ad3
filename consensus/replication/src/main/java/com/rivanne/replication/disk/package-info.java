/**
 * A node's data directory, and Raft's state in its write-ahead log.
 *
 * <h2>Stalled disks</h2>
 *
 * <p>A replica counts as stalled, and hands over leadership, when an operation is outstanding for:
 *
 * <table>
 *   <caption>Stalled disks</caption>
 *   <tr><th>Operation<th>Election timeouts
 *   <tr><td>Log write<td>1
 *   <tr><td>History, epoch or snapshot write; a read that a request waits for<td>6
 *   <tr><td>Index merge or background scan<td>60
 * </table>
 */
package com.rivanne.replication.disk;
