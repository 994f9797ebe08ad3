/**
 * The ledger role: its leader's work, and the services of each replica.
 *
 * <h2>From the seals to a settled epoch</h2>
 *
 * <table>
 *   <caption>From the seals to a settled epoch</caption>
 *   <tr><th>Step<th>Thread<th>Class
 *   <tr><td>The ledger leader waits for equal reports from a majority of the shard's current
 *       voters, which the replicas name in each report. Followers apply a seal as soon as it
 *       commits.<td>ledger leader's loop<td>{@code SealQuorum}
 *   <tr><td>From the first report on, it fetches the delta from a replica with that report, which
 *       nets it by instrument and firm. If the majority then differs, it fetches that delta
 *       again.<td>that loop's netting worker<td>{@code DeltaCollector}, {@code DeltaNetter}
 *   <tr><td>Once all deltas are in, it sums their cash, sorts the rows by firm and packs them in
 *       chunks of about 4,000, in partitions of the firms.<td>the ledger's netting worker and two
 *       build workers<td>{@code EpochBuild}, {@code EpochAccumulator}
 *   <tr><td>With all shards agreed, it proposes each chunk as soon as it is packed, then a closing
 *       record. The next epoch does not wait for the commit.<td>ledger leader's loop<td>{@code
 *       EpochProposer}
 *   <tr><td>Each replica checks the epoch, and settles all of it or nothing. The leader checks its
 *       chunks while they commit. A follower for which no reader waits starts a large epoch 20 to
 *       50 ms late, to leave shared CPUs to the replica that serves.<td>the leader's workers, and
 *       each follower's loop<td>{@code RowCheck}, {@code Ledger}, {@code ApplyDelay}, {@code
 *       EpochStore}
 *   <tr><td>Each firm gets its nets. Up to 12 gateway loops read them from the leader; in a larger
 *       cluster each loop picks a random replica.<td>a ledger replica's loop, then a
 *       gateway's<td>{@code NetsService}, {@code NetsFeed}
 * </table>
 *
 * <h2>Pacing under faults</h2>
 *
 * <table>
 *   <caption>Pacing under faults</caption>
 *   <tr><th>Situation<th>Behaviour
 *   <tr><td>A shard has no leader<td>Other shards keep matching, and settlement waits. The new
 *       leader seals all missed epochs in one entry.
 *   <tr><td>A shard has no quorum for 10 s<td>Every shard is busy. Epoch numbers pause at the
 *       limit, and resume at 100 ms each once the backlog settles. They are therefore not a clock.
 *   <tr><td>No cut arrives for 300 ms<td>Shards seal on their own: through the last cut plus one
 *       epoch for each 100 ms since. The next ledger leader continues from the highest epoch that a
 *       majority of some shard reports.
 *   <tr><td>Some replicas of a shard cannot reach the ledger<td>Each voter that can relays the cuts
 *       to them and their seal reports to the ledger, and serves the deltas.
 *   <tr><td>A replica does not deliver a delta<td>The ledger asks another: at once if the
 *       connection closed, after 300 ms of silence, or after 1 s otherwise.
 *   <tr><td>The ledger leader cannot reach a majority of some shard's voters, not counting those
 *       that trail another by more than 20 epochs<td>It transfers leadership after 3 to 5 s if a
 *       follower reaches more shards, and otherwise stays.
 *   <tr><td>One replica of a shard reports other fills<td>The ledger ignores it, and it halts.
 *       Settlement waits while no majority agrees.
 *   <tr><td>A backlog has built up<td>It waits on the shards. The ledger leader fetches the oldest
 *       epochs, about 8,000,000 fills at a time.
 * </table>
 */
package com.rivanne.node.ledger;
