# Shards ignored every cut after a stopped recovery of the ledger

**Found by.** Reading, in an independent test of the operator's tools (a model).

**Symptom.** `recover` stopped after the shards had [fenced the cuts](../settlement/cuts-fenced-by-term.md). Three original disks then
returned, and the other two replicas lost theirs. The ledger had a leader, but settlement stopped.

**Cause.** Only the fenced replicas had stored the recovery's term, so the new leader's term was below the fence.

**Fix.** A shard's leader answers such a cut with the fence's term, unless it has had a cut at or above that term. A leader that confirms its quorum by a read then
enters that term and resigns, so its successor's cuts pass.

**Test.** `InterruptedLedgerRecoveryTest`.

**Wrong guess.** It does not suffice that the two fenced replicas are down. The restarted ones wait for them, and take their term.

**A second wrong guess.** At first every replica answered, because a lost leader was taken to have no quorum. An independent test (a model) replaced three
ledger nodes that were only cut off, with a matching node that missed the replacements. After the healing, the old and the recovered ledger led the same term. No wrong result
was shown. `StaleCutTest.shouldTellTheFenceOnlyUntilARecoveredLedgerHasSentACut` covers the narrower rule. A shard's leader that misses the replacements and reaches the old majority
before the recovered ledger's first cut still answers; it cannot tell that from a stopped recovery, so
[the leader now needs every replica](../trading-day/day-close-of-a-replaced-ledger.md).

**Cost.** A new settlement message, and one more election in this case.
