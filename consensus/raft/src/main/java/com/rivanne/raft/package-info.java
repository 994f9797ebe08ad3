/**
 * Raft for replicas whose disks may be lost or rolled back. docs/contributors/consensus.md explains
 * that design.
 *
 * <h2>Replication</h2>
 *
 * <table>
 *   <caption>Replication</caption>
 *   <tr><th>Topic<th>Behaviour
 *   <tr><td>Durability<td>A copy counts once it is synced, the leader's too. The leader sends while
 *       it syncs, entries and memberships alike. No message leaves before its term is durable.
 *   <tr><td>Batching<td>One {@code flush} emits one write, one append for each follower (split at
 *       {@code maxAppendBytes}), or one acknowledgement.
 *   <tr><td>Commit index<td>Travels in appends and heartbeats, and by itself after any entry but a
 *       batch of requests. Only a forced recovery uses the stored one: a restarted replica applies
 *       only what a leader tells it is committed.
 *   <tr><td>Flow control<td>Sending to a follower stops at {@code maxInFlightBytes} unacknowledged
 *       bytes.
 *   <tr><td>Loss<td>Any message may be lost, duplicated or reordered. A follower that answers
 *       heartbeats without progress gets an empty append, whose response reveals the gap.
 *   <tr><td>Snapshots<td>The leader only names the index that a follower needs. The follower's host
 *       fetches the data.
 *   <tr><td>Reads<td>ReadIndex, without leases. Reads between two flushes share one round of
 *       heartbeats.
 * </table>
 *
 * <h2>Pre-votes</h2>
 *
 * <p>A replica that has a leader does not answer pre-votes, so neither a spurious disconnect nor a
 * returning replica disturbs the group. A leader that has not heard from a majority for {@code
 * electionTicks} resigns.
 *
 * <h2>Membership changes</h2>
 *
 * <ol>
 *   <li>A leader adds or removes one voter at a time. It promotes only a trusted learner that is up
 *       to date.
 *   <li>Before its first change, it restates the membership in its own term. That supersedes any
 *       change that an earlier leader left on a minority.
 *   <li>Before each further change, a majority of the current voters must have acknowledged the
 *       current membership and every committed entry. A demotion needs those entries on a majority
 *       of the remaining voters.
 *   <li>A vote or a handshake answer counts only if it has the receiver's membership.
 *   <li>A voter leaves as a learner. It deletes its data only once a membership omits it altogether
 *       and is not older than its {@code cluster.toml}'s revision, and keeps that membership as a
 *       tombstone. It sends the tombstone to a peer whose older membership still lists it.
 *   <li>While one of three voters is exchanged, the two that remain are a quorum, besides any three
 *       of the four. These are exactly the sets that are majorities both before and after, so all
 *       overlaps hold, and the group survives the loss of a zone with both exchanged voters.
 * </ol>
 *
 * <p><em>An old disk has an old membership.</em> If the group has moved two steps on, rule 3 has
 * put the first step on a majority, which overlaps every quorum of the old membership. That answer
 * carries a newer membership, so by rule 4 the replica starts its handshake again there. If the
 * group has moved one step, majorities overlap and the arguments for recovery from an old disk hold
 * unchanged. A replica with empty storage only guesses its peers from {@code cluster.toml}.
 *
 * <h2>The steps of a move from C to D</h2>
 *
 * <table>
 *   <caption>The steps of a move from C to D</caption>
 *   <tr><th>Step<th>Voters<th>Learner<th>The leader waits until
 *   <tr><td>1<td>A B C<td>D<td>D has downloaded the shard and is up to date
 *   <tr><td>2<td>A B C D<td><td>A majority has stored the membership. If C leads, it hands over.
 *   <tr><td>3<td>A B D<td>C<td>The same
 *   <tr><td>4<td>A B D<td><td>C deletes its copy once it hears of this
 * </table>
 */
package com.rivanne.raft;
