/**
 * The matching and ledger roles. {@code Node} connects their services.
 *
 * <h2>Internal limits of a matching node</h2>
 *
 * <p>Each limit is for one shard unless it says otherwise.
 *
 * <table>
 *   <caption>Internal limits of a matching node</caption>
 *   <tr><th>Limit<th>Value<th>Beyond it
 *   <tr><td>Unapplied requests on the leader<td>2,097,152<td>The gateway's link is closed, and it
 *       resends
 *   <tr><td>Queries in progress<td>1,024<td>The gateway asks again
 *   <tr><td>Report pages in progress<td>256<td>The gateway asks again
 *   <tr><td>Operator commands in progress, and the size of one<td>64, and 1 MiB<td>The command is
 *       refused with that cause
 *   <tr><td>Orders that a mass cancel, block or disconnect cancels in one loop
 *       iteration<td>512<td>The shard continues in the next iteration, and decides nothing else
 *       meanwhile
 *   <tr><td>Sessions whose orders a disconnect cancels in one log entry<td>4,096<td>The others
 *       follow in a later entry
 *   <tr><td>Market data pages in progress<td>256<td>The gateway asks again
 *   <tr><td>Snapshots kept for a backup, and the size of one read<td>4, each for 60 s after its
 *       last request; 1 MiB<td>A further backup waits, or replaces one that is unused for 10 s
 *   <tr><td>Unanswered backup or topology requests of one connection<td>1<td>Closed
 *   <tr><td>Operator reads in progress<td>32<td>The read is refused with that cause
 *   <tr><td>Duplicate searches of one shard that are queued ahead of their
 *       requests<td>16,384<td>Further searches start later
 *   <tr><td>Cached requests for retries, for one event loop<td>About 4 million<td>The older half is
 *       dropped
 *   <tr><td>Unwritten history blocks, and pending index merges<td>4,096 and 8<td>Requests wait
 *   <tr><td>Unsent bytes to one gateway loop<td>16 MiB<td>Feed frames are dropped; the gateway
 *       reads the reports from history
 *   <tr><td><td>128 MiB<td>The link is closed
 *   <tr><td>Unsent bytes to one operator connection<td>4 MiB<td>Closed
 *   <tr><td>Deltas waiting to be netted, for one event loop<td>65,536, or 8,000,000 fills<td>The
 *       ledger asks again
 * </table>
 *
 * <h2>Internal limits of settlement and replication</h2>
 *
 * <table>
 *   <caption>Internal limits of settlement and replication</caption>
 *   <tr><th>Limit<th>Value<th>Beyond it
 *   <tr><td>Unsettled fills that the ledger leader fetches<td>8,000,000, rounded up to an
 *       epoch<td>Later epochs wait
 *   <tr><td>Ledger entries proposed but not applied<td>3 MiB<td>Later entries wait
 *   <tr><td>Recent epochs in a ledger node's memory<td>64 MiB<td>Older ones are read from disk
 *   <tr><td>One page of nets<td>32 MiB scanned, 4 MiB returned<td>The page ends early
 *   <tr><td>One ledger reader<td>1 page, 1,024 confirmations and 32 MiB unsent<td>A second page
 *       request replaces the first. Beyond the other two limits, the connection is closed.
 *   <tr><td>Unsent bytes between a matching loop and a ledger node<td>256 MiB<td>The link is closed
 *       and reopened
 *   <tr><td>Log entry<td>6 MiB<td>Proposers split their entries; the largest list of instruments
 *       fits
 *   <tr><td>Entries in flight to one follower<td>8 MiB<td>Replication to it waits
 *   <tr><td>Unapplied request entries of a shard's leader<td>32, down to 2 while each takes over
 *       250 ms<td>Requests wait outside the log
 *   <tr><td>Unsynced log of one event loop<td>64 MiB<td>New entries wait
 *   <tr><td>Unapplied log of one follower<td>16 MiB<td>New entries wait until 8 MiB is left
 * </table>
 *
 * <p>Tables indexed by firm or instrument are bounded by the configuration. The queues of worker
 * threads need no limit of their own, because these limits bound every kind of task that is
 * submitted to them.
 */
package com.rivanne.node;
