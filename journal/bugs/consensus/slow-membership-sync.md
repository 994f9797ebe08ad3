# A slow sync of a membership ended every term

- **Found by** an independent test of consensus (a model).
- **Symptom.** One replica was dead, and a second one's syncs took 800 ms. The shard traded until the operator drained the dead node. Then its term rose from 1 to 21 in 45 s, and it accepted no order.
- **Cause.** A replica sent nothing until a new membership was durable, which took two syncs. Its leader resigned for lack of answers, and each successor restated the membership first.
- **Fix.** While only a membership is being written, a withheld heartbeat or response is accompanied by one that confirms nothing: no read round, commit index or membership version. A leader's
  names the durable membership, and goes only to its members.
- **Test.** `MembershipTest.shouldReplaceADeadVoterInOneTermBesideASlowDisk`, for a slow leader and a slow follower.
- **Cost.** Two more messages for each heartbeat during that write. The Promela models have no timeouts, and are unchanged.
