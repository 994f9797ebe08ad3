# Restores of two backups shared IDs after one recovery between them

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A cluster was backed up, recovered once and backed up again. A restore of the earlier backup, 6 days after one of the later, gave out that one's order IDs.

**Cause.** A restore continues at the clock's sequence plus a gap for each round of recovery, so each recovery before the backup was worth 6 days.

**Fix.** The first restore of a cluster takes round 16 on every shard, whatever the backup has had. The entry and its rule are unchanged. The new start is
never below the earlier one, so it also clears a restore by an earlier build.

**Test.** `IdleRecoveryTest.shouldOrderTheRestoresOfBackupsFromBeforeAndAfterARecoveryByTheirTime`.

**Cost.** A restored shard lists 16 gaps, and its order IDs are higher by 91 days of the clock.

**Still open.** A backup of a restored cluster starts nine gaps above the clock, since it must clear that cluster whatever the clocks say. A restore
of the original backup reaches that sequence 55 days later, which is an expected failure of `SequenceGapsTest`. The
[bound on recoveries](further-recoveries-of-a-restore.md#why-no-fix-is-possible) applies to such chains of restores too, and to over 15 recoveries before the backup.
