# Restores 6 days apart shared IDs after further recoveries

**Found by.** A review of [the previous fix](restore-after-a-recovered-restore.md) (a model).

**Symptom.** Two restores of one backup gave out the same order IDs and ExecIDs if the earlier had one more recovery, other than its first.

**Cause.** Such a recovery skipped 2^36 sequences, which the clock of a restore covers in 6 days.

**Fix.** It also skips 2^42, for each round, and the clock of a later restore includes the ranges that its backup has skipped. A new flag
of the `SKIP_SEQUENCES` entry selects the rule. It ends at the clock's sequence for 2076, which a restore in 2027 reaches after about 14 recoveries.

**Test.** `SequenceGapsTest`, whose two expected failures pass unchanged.

**Cost.** Each such recovery takes 388 days from the time in which that shard's backups restore to distinct sequences. At least 10 years remain.

**Still open.** The collision now needs 394 days between two restores of one backup, or more recoveries than that; `SequenceGapsTest` has both as expected failures.
Restores share no state, so each pair of an hour and a number of recoveries needs its own range. 48 bits hold 2^19 ranges of an
hour's sequences, which is 60 years of hours for one number of recoveries. Removing the case needs wider sequences in the protocol,
or a recovery that trusts the clock.
