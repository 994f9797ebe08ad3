# A report that was lost just before a day close stopped all credit counts

**Found by.** An independent test of credit limits (a model), at release 0.4.0.

**Symptom.** After a partition of 8 s between one shard and the ledger during a close, no count followed until the ledger's leader changed. Orders above the cap stayed `busy`.

**Cause.** The close discarded the shard's report. The ledger kept repeating the count, but a shard's leader proposed each count only once in a term. Lifting a shard's last limit discards the report too,
and a count with a lower ID than an earlier one was never proposed.

**Fix.** A leader that has proposed no count for 1 s proposes any count for which its shard has no report. The answer is a full report, which restarts the ledger's counter.

**Test.** `StaleCutTest.shouldProposeACountAgainWhileTheLedgerRepeatsItAndTheShardHasNoReport` failed before. After its faults, each simulated run requires that the ledger counts again.

**Cost.** A shard that applies slowly logs one repeated count each second, which has no effect.
