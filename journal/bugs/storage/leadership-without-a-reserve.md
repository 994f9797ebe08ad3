# A group of full nodes could change neither its leader nor its members

**Found by.** An independent test of the core (a model), as two bugs.

**Symptom.** With all three replicas below their reserve, `drain` to three empty nodes stopped at four voters, and orders stayed
`disk_full`. A leader that was cut off from its gateways kept its leadership, so cancels got `no_leader`.

**Cause.** A replica below its reserve was never electable. Raft transfers leadership only to an electable follower, and removes
a voter only if a majority of the others is electable. Replicas hold the same data, so they normally fill together.

**Fix.** A lack of disk space or heap excludes a replica only while its group has a majority without one. A leader that lacks
either still transfers to a successor that does not, and neither the placement nor the load balancer moves leadership to it.

**Tests.** `LowSpaceLeadershipTest.shouldRemoveTheLeaderFromTheGroup` and `shouldTransferOnceToAFollowerWithHigherConnectivity`
failed without the fix. Two further tests there show that leadership does not alternate, and that no move ends a writable majority.

**Cost.** In such a group, a move can also complete to a node that is itself below its reserve.

**Wrong guess.** A separate "trusted" flag in heartbeat responses would have freed the move, but not the cut-off leader.
