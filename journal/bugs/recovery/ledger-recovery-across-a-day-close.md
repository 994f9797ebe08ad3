# `recover` refused a ledger that had missed a day close

**Found by.** The design of [recovery across empty epochs](recovery-across-empty-epochs.md) (a model), which left it unbuilt.

**Symptom.** The ledger's best copy had every fill, but not the last `day close` or `day archive`, and only a backup was left.

**Cause.** The plan required the survivor's schedule of days to equal the shards'.

**Fix.** A close's last epoch is 101 after the one at which it was scheduled. So the survivor settles empty epochs up to that one, repeats the close and the
archivings, and settles the rest. These are existing entry types.

A shard's schedule has only the latest close, so two missed closes were refused at first. But its history has the last epoch of its last archived day and of each
later one. Its position now lists them, and the survivor repeats each. A survivor of an earlier build would ignore the list, so it is still refused.

**Tests.** `IdleRecoveryTest.shouldRecoverALedgerThatMissedDayCloses` and `shouldRecoverALedgerFromTheMiddleOfOneCloseToTheMiddleOfAnother`. The test that
required the refusal now misses two archived days. On real processes, a ledger that had missed three closes was recovered with the same last epochs, and passed `audit`.

**Cost.** Only the lost replicas had the time of the close, so `day` shows no `closed_at` for it. An archive matches such a close by its epoch and hash.
A position and a recovery's target each have an optional last field. A close that the survivor had scheduled but not settled may never have committed, so a shard
must now confirm its epoch. That is impossible once a later day is archived.

## Still refused

- **Missed fills**, which is an expected failure of `IdleRecoveryTest`. The shards' histories give the rows, but an epoch's hash also covers the Raft term of each
  shard's last fill. A shard discards that term with the epoch's delta. A rebuilt epoch would have another hash than the settled one, and would break the chain of
  the archives. A fix needs the terms in the shards' histories, which is a new format and helps no stored epoch.
  A second look found one case in which the terms are known: a shard's last fill has the same term at both ends of the gap. But the recovery would then have to net
  every missed fill again, with no surviving hash to check the result against. That was not built.
- **The close of a day before the last archived one**, also an expected failure. Only the archives have its epoch.
