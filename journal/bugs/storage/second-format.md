# A second `format` made a lost disk look like an old one

**Found by.** Reading, during the fix of [`format NODE`](../deployment/format-of-proxied-nodes.md) (a model).

**Symptom.** A node lost its disk, and was formatted in a second copy of the new cluster's bundle. With the other current replica down, `trust`
accepted it. On real processes, the lagging third replica then exited, and the shard had no leader. In the Raft core, that replica led without a committed entry.
Two such disks did the same without `trust`, where two empty ones halt the group.

**Cause.** `format` writes an intact state at term 0, which is also what an old disk may hold.

**Fix.** A handshake says whether its sender has entries. A group elects its first leader unanimously, so a replica that started at term 0, has not
voted and has no entry has lost its data if a peer has one. It stores the damaged mark. If it was already trusted, it starts a new boot.

**Tests.** `BlankDiskTest`: three cases failed without the fix. On real processes, `trust` now refuses the node, and the order is kept.

**Cost.** One byte in a handshake. If a new cluster was started by `trust` or `trust_restarted_disk`, a node that missed the first election counts
as empty until it has caught up.
A disk that is rolled back to before the first election is now empty too, so it halts two voters during a change.
`RandomizedGroupTest` still expects progress there: 6 of the first 2,000 seeds for two voters halt with `MAJORITY_DAMAGED`. Which ones depends on the message schedule.
Seed 169, the only one among the default 300, runs as an expected failure. The fix stays, because the two disks have the same bytes, and a halt is better than a lost entry.

**Limit.** Some peer that the replica reaches must have an entry, before the replica restarts with a term from a peer that has none. A shard's only
replica has no peer. Two expected failures of `BlankDiskTest` show it. An independent test of this fix (a model) lost an order on real processes
through such a restart, with two disks formatted again.

| Rejected | Why |
|---|---|
| Let `format` ask the peers | A node's bundle lacks the operator's key, and the peers may be down. |
| Never trust a replica without entries | A new cluster could not start while one node is missing. |
| Take a peer's term as the evidence | A power loss during the first election would mark a majority as damaged. |
| Take a damaged peer's term as the evidence | With one unformatted node, a formatted one that has yet to vote in the first election would be the second damaged one. |
| Store term 0 until the first vote or entry | Probably sufficient for the restart, but it changes when terms are durable, and was not built. |
