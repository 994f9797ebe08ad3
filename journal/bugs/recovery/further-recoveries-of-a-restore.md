# Restores 6 days apart shared IDs after further recoveries

**Found by.** A review of [the previous fix](restore-after-a-recovered-restore.md) (a model).

**Symptom.** Two restores of one backup gave out the same order IDs and ExecIDs if the earlier had one more recovery, other than its first.

**Cause.** Such a recovery skipped 2^36 sequences, which the clock of a restore covers in 6 days.

**Fix.** It also skips 2^42, for each round, and the clock of a later restore includes the ranges that its backup has skipped. A new flag
of the `SKIP_SEQUENCES` entry selects the rule. It ends at the clock's sequence for 2076, which a restore in 2027 reaches after about 14 recoveries.

**Test.** `SequenceGapsTest`, whose two expected failures pass unchanged.

**Cost.** Each such recovery takes 388 days from the time in which that shard's backups restore to distinct sequences. At least 10 years remain.

**Still open.** The collision now needs 394 days between two restores of one backup, or more recoveries than that; `SequenceGapsTest` has both as expected failures.

## Why no fix is possible

Restores share no state, so a shard's sequences depend only on its backup, its clock and its own recoveries. Take a restore in hour `t`
that is recovered `r` times and assigns `n` sequences a second for the rest of that hour. Two such runs in different hours can both
happen, and neither knows of the other, so their ranges must be disjoint. Runs in one hour with different `r` are stages of one cluster, so
theirs must be too. With up to `R` recoveries in `T` seconds of service, any rule therefore needs `T × (R + 1) × n ≤ 2^48`. A random choice
does not help, since the promise must hold for every draw.

`R` has no bound, so no width of the sequences suffices. Even `R` = 20 and 60 years leave 7,000 sequences a second. The normal load alone
is 4,700 orders a second on an average shard, a fill takes further sequences, and a busy shard has many times that load.

| Rejected | Why |
|---|---|
| Refuse the step that collides | Neither command can recognize it. `restore` knows no earlier restore, and `recover` no later one. |
| Refuse every further `recover` of a restored shard | It bounds `R`, but leaves only a restore. That loses settled epochs for certain, to avoid a possible repeat of an abandoned history's IDs. |
| Refuse a backup that is over 11 months old | A backup of yesterday [collides too](restore-below-a-lost-recovery.md), if its cluster was restored that long ago. |
| Record each restore in the backup's directory | Copies of a backup do not share the record, and `recover` has no access to it. |
| Let a recovery continue at the clock's sequence | It needs right clocks and a limit on the shard's rate. One recovery could then reuse the IDs of acknowledged orders. |

`reopen` draws a new history ID after each restore, which tells the two histories apart.
