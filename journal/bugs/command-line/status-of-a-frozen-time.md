# `status` did not name a shard whose time stood still

**Found by** an independent test of the fixes (a model).

**Symptom.** After one start with clocks 1 h ahead, every report had the same time, and `status` showed no problem.

**Cause.** Only the leader's log had the warning.

**Fix.** A matching node reports the shards that are over 10 s ahead of most nodes' clocks. `status` and the dashboard name them, with the
remedy. `up` does not wait for this problem to end, because the venue trades meanwhile.

**Test.** `MatchingStatusTest.shouldNameShardsWhoseTimeIsAheadOfTheClocks`.

**Cost.** An optional last field in a node's status.
