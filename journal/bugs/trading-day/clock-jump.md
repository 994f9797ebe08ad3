# A clock jump froze a shard's times

**Found by** a review of the journal (a model), and shown with `libfaketime` by an independent test (a model).

**Symptom.** A leader's clock was one day ahead for 3 s. Every later trade of its shard had that one time, also after the
correction, a failover and a restart.

**Cause.** A shard took the maximum of its entries' stamps, and a stamp was the leader's clock without a bound.

**Fix.** Each matching node samples the clocks of the other matching and ledger nodes twice a second, and advances the samples with its
monotonic clock, so a jump is bounded from its first stamp. A stamp that is over 1 s from the lower median becomes that median. If a
shard is over 10 s ahead nevertheless, and a majority of the nodes confirms the time, its leader logs an entry that sets it back.
That repairs shards of earlier releases, and those whose nodes were all wrong together.

| Option | Why not |
|---|---|
| Bound a stamp by the previous one plus elapsed time | It cannot tell a jump from a weekend, or from the correction of a slow clock |
| Let any much earlier stamp set the time back | One slow clock, or an entry that waited for flow control, would make a right time fall |
| Bound by old samples in both directions | The simulator's monotonic clock jumps too, and would carry the samples into the future. Old samples only lower a stamp. |

**Tests.** `WallClockScenarioTest`, `ClusterClockTest`, and `MatchingRoleTest.shouldReportRealTimeAfterOneEntryWithAFutureTime`. The
simulator's clock jumps had moved the wall clock by at most 5 s; a test can now set any error. The original reproduction requires a
trade during the jump to have the false time, so only its idle variant still runs unchanged.

**Cost.** A new log entry, a new service between nodes, and one more read of the monotonic clock for each entry, whose cost was not
measured. A shard's time can fall once after it was false. Until a node's first sample, its own clock is unbounded.
