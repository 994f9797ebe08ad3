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
