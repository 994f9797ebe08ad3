# A wiped voter was `up` without its shard

- **Found by** the simulator, which wiped a second voter of a moving shard.
- **Symptom.** A wiped node was `up` and ready before it had heard of a shard that was moving away from it. Its vote still counted, so the next disk fault halted that shard.
- **Cause.** A node's state considered only the replicas that it hosts, and an empty node starts only those of the configuration.
- **Fix.** `status` calls a node `recovering` while the newest membership of a shard names it as a voter and it has no replica. After a start, `/health/ready` makes the same comparison with the other matching nodes, until it has once passed with a leader for every shard.
- **Tests.** `ClusterStatusTest.shouldNotReportAVoterWithoutItsReplicaAsUp`, `NodeStateTest`.
- **Cost.** Until that comparison has passed, a readiness probe can wait 500 ms for a silent peer. If no replica of a shard answers, its voters are unknown; `status` then reports the shard as having no leader.
