# `recover` did not help a survivor that had missed a move

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** One replica was down while `move` or `remove-node` replaced another. The other two then lost their disks.
With every node running, `recover` found no group to recover, and `status` advised starting a running node or waiting
for an election. The survivor had every settled fill.

**Cause.** The survivor's membership still listed the node that had left, and not the one that had joined.

- After `move`, the old node's [tombstone](../consensus/deleted-learner.md) now corrects that. A removed node sends none, and the
  commands counted it as neither lost nor down.
- The joined node had lost its own membership, adopted the survivor's, found itself omitted, and deleted its replica. If it
  had lost only its log, that destroyed a snapshot and files which could be the best copy.
- `recover` required only the nodes of that membership to run, although a later member could be down with newer data.

**Fix.** A voter whose node is removed, or runs without a replica, counts as lost. The configured nodes take its place in
the forced leader's membership. `recover` refuses while a configured node is down, or any matching node if the group has
left a voter, and `status` names those nodes. A replica is deleted only for a membership that has the revision of the
node's configuration, or a later one.

**Test.** `RecoveryAfterMissedMoveTest`, with one and two missed moves.

**Cost.** The recovery protocol has version 5. A replica that has left keeps its files until its group has a leader in the
latest revision.
