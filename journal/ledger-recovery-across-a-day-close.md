# `recover` refused a ledger that had missed a day close

**Found by.** The design of [recovery across empty epochs](recovery-across-empty-epochs.md) (a model), which left it unbuilt.

**Symptom.** The ledger's best copy had every fill, but not the last `day close` or `day archive`, and only a backup was left.

**Cause.** The plan required the survivor's schedule of days to equal the shards'.

**Fix.** A close's last epoch is 101 after the one at which it was scheduled. So the survivor settles empty epochs up to that one, repeats the close and the
archivings, and settles the rest. These are existing entry types.

**Test.** `IdleRecoveryTest.shouldRecoverALedgerThatMissedADayClose`. The test that required the refusal now misses two closes.

**Cost.** Only the lost replicas had the time of the close, so `day` shows no `closed_at` for it. An archive matches such a close by its epoch and hash.

## Still refused

- **Missed fills**, which is an expected failure of `IdleRecoveryTest`. The shards' histories give the rows, but an epoch's hash also covers the Raft term of each
  shard's last fill. A shard discards that term with the epoch's delta. A rebuilt epoch would have another hash than the settled one, and would break the chain of
  the archives. A fix needs the terms in the shards' histories, which is a new format and helps no stored epoch.
- **Two missed closes.** A shard's schedule has the last epoch of only the latest one.
