# Shards ignored every cut after a stopped recovery of the ledger

**Found by.** Reading, in an independent test of the operator's tools (a model).

**Symptom.** `recover` stopped after the shards had [fenced the cuts](cuts-fenced-by-term.md). Three original disks then
returned, and the other two replicas lost theirs. The ledger had a leader, but settlement stopped.

**Cause.** Only the fenced replicas had stored the recovery's term, so the new leader's term was below the fence.

**Fix.** A matching node answers such a cut with the fence's term. A leader that confirms its quorum by a read then
enters that term and resigns, so its successor's cuts pass. A lost leader has no quorum, and stays fenced.

**Test.** `InterruptedLedgerRecoveryTest`.

**Wrong guess.** It does not suffice that the two fenced replicas are down. The restarted ones wait for them, and take their term.

**Cost.** A new settlement message, and one more election in this case.
