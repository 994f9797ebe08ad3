# A slow sync of a membership ended every term

- **Found by** an independent test of consensus (a model).
- **Symptom.** One replica was dead, and a second one's syncs took 800 ms. The shard traded until the operator drained the dead node. Then its term rose from 1 to 21 in 45 s, and it accepted no order.
- **Cause.** A replica sent nothing until a new membership was durable, which took two syncs. Its leader resigned for lack of answers, and each successor restated the membership first.
- **Fix.** While only a membership is being written, a follower answers each heartbeat at once, with no read round and no membership version. The full answer follows the sync.
- **Wrong guess.** The first fix also let a leader send heartbeats during that write. An independent test (a model) showed that a leader whose disk then stalled kept its term, although two intact replicas could have
  served. So the leader was made silent again, and a move still churned terms if every voter's sync took about an election timeout.
- **Tests.** `MembershipTest.shouldReplaceADeadVoterInOneTermBesideASlowFollower` and `shouldReplaceALeaderWhoseDiskStallsOnAMembership`.
- **Cost.** One more message for each heartbeat during that write. The Promela models have no timeouts, and are unchanged.

## The leader's write

- **Cause.** Silence was the only way to replace a leader whose disk had stalled, and it could not tell that disk from one that was as slow as all others. With syncs that long, no election succeeds either.
- **Fix.** A leader sends a new membership, and its entries, while it syncs. The followers' answers then show whether they are faster: once a quorum of them has had the membership for an election timeout,
  the leader transfers. The next step still waits for the leader's own write.
- **Options that lost.** A fixed limit on the leader's write only moves the threshold. Adopting the membership after the write would commit entries under the old one after the checks for the new one had passed.
- **Model.** `membership.pml` with `UNSYNCED` lets a leader restart as trusted without the membership that it has sent.
- **Tests.** `MembershipTest.shouldMoveInOneTermWhileEveryVoterSyncsSlowly` and `shouldCommitWhileOnlyTheLeaderSyncsAMembership`.
- **Cost.** None known. The steps of a move no longer hold back appends for the leader's sync.
