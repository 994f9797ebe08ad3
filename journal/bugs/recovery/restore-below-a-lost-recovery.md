# A restore reached the IDs of a lost recovery too early

**Found by.** An independent test of the fixes to recovery (a model).

**Symptom.** A restored cluster was recovered, backed up, recovered again and lost. A restore of that backup, 291 days after
the first restore, gave out its order IDs again. Each further recovery before the backup took 49 days from that distance.

**Cause.** A restore reserves eight gaps for each earlier restore, and counted [the ranges of recoveries](further-recoveries-of-a-restore.md) as restores.

**Fix.** It counts only restores. No released build wrote such ranges, so no stored entry changes its result.

**Test.** `SequenceGapsTest.shouldRestoreBelowARecoveryThatFollowedTheBackup`.

**Cost.** None. By arithmetic, the distance is now 340 days for any number of recoveries that still skip a range. The collision after
that time is part of the known limit of 48-bit sequences, and the runbook now says 11 months where it had claimed a year.
