# A follower saved space although settlement needed its seal reports

**Found by.** An independent test of the fixes to replication (a model).

**Symptom.** One follower had less than a quarter of its reserve, and the other could not reach the ledger nodes.
Settlement stopped, and after 10 s every shard answered new orders with `busy`.

**Cause.** The leader [asked for such a follower](space-saving-by-the-leaders-view.md) only if Raft could not commit.
But an epoch [settles on the reports of a majority](../settlement/settlement-on-a-majority.md), and the ledger heard one current replica.

**Fix.** Each replica's report says whether it gets cuts directly from the ledger's leader. The shard's leader also asks for
the voters that lack space if, for 1 s, some voter gets them but no majority with space does.

**Tests.** `DiskRecoveryTest.shouldSettleWithAFollowerThatLacksSpaceWhileTheOtherCannotReachTheLedger` and
`shouldKeepSavingSpaceWhileTheLedgerIsDown`.

**Cost.** One byte in each report. The shard still accepts new orders meanwhile, and they use that follower's space.

**Wrong guesses.** Without the delay, the follower took entries when the ledger stopped, because the voters notice that at
different times. The lag of settlement is no usable signal: it also rises while the ledger or another shard is down.
