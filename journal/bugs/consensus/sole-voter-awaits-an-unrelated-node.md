# A sole voter waited for a dead node that never held its shard

**Found by.** An independent test of [the fix for a sole voter's old disk](old-disk-of-a-sole-voter.md) (a model).

**Symptom.** A shard's only node and an empty one died, and two revisions that did not change the shard were published. The first node
restarted and waited for the second. `remove-node` of that node waited for the shard's leader, and `status` blamed the network.

**Cause.** `cluster.toml` holds only the newest placement, so a missed revision could have named any node. `status` looked
for dead nodes only among the voters.

**Fix.** Each node remembers since which revision a placement has not changed. One without a replica already answered a sole voter with
that voter's own membership. It now raises the target's revision in that answer, if it has seen every revision since with the same nodes.
The membership's version stays, so no format changes and earlier builds ignore it. Like the check for a missed revision, this assumes
that a revision number names one placement. `status` now names the awaited nodes, and offers `trust`.

**Tests.** `SoleVoterTest.shouldLeadWithoutADeadNodeIfAnotherHasSeenThePlacementUnchanged`, three cases there in which the answer must not
suffice, and `ClusterStatusTest.shouldSuggestTrustForASoleVoterThatAwaitsADeadNodeOutsideItsGroup`.

**Cost.** One comparison in each read of the topology.

## Open: no node has seen the missed revisions

If the other matching nodes have restarted too, the sole voter waits for the dead node or for `trust`.
`shouldLeadWithoutADeadNodeAfterTheOthersHaveRestarted` is expected to fail. After a reverted move to the dead node, the wait is necessary:
an old disk from the start of that move looks the same.

| Not built | Why |
|---|---|
| Let `remove-node` finish without a leader | The removed node may have the only current copy. That would be `trust` without the operator's assertion. |
| Store each shard's last change in `cluster.toml` | The number of replicas is changed by editing that file, which would leave the value stale. |

**Across restarts.** Each node now stores its unchanged revisions in `placements`. They are facts about the topology, so an old or corrupt file only knows less, and the
write needs no ordering with the log. If no running node has seen every missed revision, the voter still waits: the group may have grown to the dead node.
