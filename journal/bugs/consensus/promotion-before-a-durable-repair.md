# A learner was promoted while its disk still said damaged

**Found by.** `RandomizedGroupTest` with 2,000 seeds, after [another fix](../storage/second-format.md) had changed their schedules (a model).

**Symptom.** A learner caught up, was promoted and crashed. It restarted as a damaged voter. One empty disk then halted the group with
`MAJORITY_DAMAGED`. Shown in tests of the Raft core only.

**Cause.** A follower reported itself as electable once it was trusted in memory, before the write that clears the damaged mark was durable.

**Fix.** It waits for that write.

**Test.** `RecoveryTest.shouldPromoteALearnerOnlyAfterItsDamagedMarkIsDurablyCleared` failed without the fix.

**Cost.** A promotion can wait for one more sync and heartbeat.
