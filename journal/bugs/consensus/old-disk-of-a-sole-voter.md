# A disk from when a shard had one replica elected itself

**Found by.** An independent test of the core (a model).

**Symptom.** A shard grew from one replica to three. The first node returned with a disk from before that, behind a
partition. It accepted 320 orders, all of which were lost, and then exited with `DivergenceException` at every start.

**Cause.** A sole voter is its own quorum, so it skipped the handshake that reveals a newer membership.

**Fix.** A sole voter's handshake needs the membership of every other node of its placement. That also covers a group that
a forced recovery left with one voter. A node without a replica answers with a removal notice, or a shard that was placed
while its only node was down would never start. Since `cluster.toml` may have been restored with the disk, a node that it
names as a shard's only replica first fetches the revision from a majority of the ledger nodes.

**Tests.** `SoleVoterTest`, and `TopologyPublicationTest.shouldStartASoleReplicaOnlyWithAConfirmedRevision`.

**Cost.** A node with a one-replica shard starts only while a majority of the ledger nodes runs, or with
`trust_restarted_disk`. A sole voter that restarts while a node of its placement is down waits for that node, for its
replacement, or for `trust`. If it has missed a revision, that holds for every matching node.

**Wrong guess.** A majority of the placement is too few: the group may have two voters, of which the third node knows nothing.

## A newer placement without the other voters

**Found by.** A second independent test of the core (a model).

**Symptom.** All three replicas crashed, and the operator published a placement without the second and third. The first returned with its
disk from before the growth, and led. The other two adopted its membership and deleted their replicas, with an accepted order.

**Cause.** The sole voter asked only the nodes of the newest placement. The group had grown under an earlier one.

**Fix.** It also asks those of its stored placement, and every matching node if a revision lies between the two.

**Test.** `SoleVoterTest.shouldNotLeadWithAnOldDiskIfTheNewestPlacementOmitsTheOtherVoters`. Another case there required a sole voter to lead once
a dead node had left the placement. That is this bug as the sole voter sees it, so the case now requires `trust`.
