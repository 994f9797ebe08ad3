# A slow sync of a membership ended every term

- **Found by** an independent test of consensus (a model).
- **Symptom.** One replica was dead, and a second one's syncs took 800 ms. The shard traded until the operator drained the dead node. Then its term rose from 1 to 21 in 45 s, and it accepted no order.
- **Cause.** A replica sent nothing until a new membership was durable, which took two syncs. Its leader resigned for lack of answers, and each successor restated the membership first.
- **Fix.** While only a membership is being written, a follower answers each heartbeat at once, with no read round and no membership version. The full answer follows the sync.
- **Wrong guess.** The first fix also let a leader send heartbeats during that write. An independent test (a model) showed that a leader whose disk then stalled kept its term, although two intact replicas could have
  served. A leader that cannot store its membership now falls silent, as before. So a move can still churn terms if every voter's sync takes about an election timeout.
- **Tests.** `MembershipTest.shouldReplaceADeadVoterInOneTermBesideASlowFollower` and `shouldReplaceALeaderWhoseDiskStallsOnAMembership`.
- **Cost.** One more message for each heartbeat during that write. The Promela models have no timeouts, and are unchanged.
