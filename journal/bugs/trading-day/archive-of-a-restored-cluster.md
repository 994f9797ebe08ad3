# `day archive` accepted the incomplete archive of a restored cluster

**Found by** an independent tester's reading of the code (a model), and then reproduced on real processes.

**Symptom.** A drill cluster was restored from a backup that was taken while day 1 was `closing`, and archived that day. `day archive` of the
original cluster into the same directory accepted this archive, exited with 0 and deleted the day. The archive lacked the orders after the backup.

**Cause.** An existing archive was compared with the cluster only by the cluster ID and the close. A restored cluster keeps the ID, the backup
fixed the close's epoch and time, and the ledger's hash covers only fills.

**Fix.** Each shard's digest in the manifest, which the audit checks against the files, must equal the digest that the cluster computes for
the day. Every release has stored that digest. A day's last block ends at its close, so later events and restores do not change it.

**Test.** `RestoreIdentityTest.shouldDeleteADayOnlyIfItsExistingArchiveHasTheEventsOfTheCluster`.

**Cost.** A repeated `day archive` reads the day's events once more on one replica of each shard. A cluster that was itself restored from such
a backup refuses the original's archive, and needs another directory.

## Regression: the repeat of an interrupted command failed

**Found by** an independent test of this fix (a model), on real processes.

**Symptom.** `day archive` was interrupted while its release of the day waited for settlement. The repeat exited with 1 and "the epochs through
N are only in the archives", although the day was archived. No data was lost.

**Cause.** The repeat read a calendar in which the day was still closed. Settlement resumed, and the shards deleted the day before the comparison of digests.

**Fix.** If a shard answers that the day is archived, the directory has a complete copy and the ledger's calendar confirms the release, the command
prints "Day N was already archived." and continues, like a run that starts later. It releases nothing and does not call the copy verified, because
another process may have released the day with another directory. A command whose own copy is incomplete still fails.

**Test.** `RepeatedArchiveTest`.

**Cost.** One more read of the calendar in that case.
