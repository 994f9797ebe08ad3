# A stalled history worker and a follower that saved space stopped settlement

**Found by** a review of [an earlier fix](seal-reports-of-a-full-follower.md) (a model), and shown in the simulator.

**Symptom.** One follower's history workers were stalled, so it stopped applying entries. The other had less than a quarter of its reserve.
Settlement stopped, and after 10 s every shard answered new orders with `busy`.

**Cause.** The leader counted the first follower as able to commit and to report seals, because its log was writable and it reached the ledger.
So it did not ask for the second.

**Fix.** Each replica's report says whether its state machine is suspended while a worker is stalled. The leader does not count such a voter,
in a shard or in the ledger.

**Test.** `DiskRecoveryTest.shouldSettleWithAFollowerThatLacksSpaceWhileTheOtherHasStalledHistoryWorkers`.

**Cost.** One byte in each report. Settlement still waits until the worker counts as [stalled](../../../docs/operators/recovery.md#stalled-and-failing-disks).
