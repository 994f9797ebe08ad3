# A corrupt snapshot beside an empty disk halts a shard

**Fixed.**

- **Found by** an independent test of storage (a model).
- **Symptom.** One bit of one replica's `snapshot` flips, another replica's disk is emptied, and all three start. The shard reports a lost majority, although the third replica has everything.
- **Cause.** A replica without its snapshot starts as damaged and ignores its entries, although its hard state and log are intact. It fetches a snapshot only from a leader, and two damaged replicas allow none.
- **Fix.** Handshakes and votes name the end of the log, and such a replica names that of its unusable one. `Tally` does not count it as damaged beside an undamaged replica whose log is as up to date.
  With its log, it would have granted every vote that the other grants, so the election is one that the intact replica would have allowed.
- **Tests.** `CorruptionRepairTest.shouldElectALeaderWithOneSnapshotCorruptAndAnotherDiskEmpty`, `LostSnapshotTest`, and `boots.pml` with `SNAPSHOTS`.
- **Cost.** Two varints in each vote and handshake.
- **Wrong guess.** The first model and the first random test allowed lost snapshots beside an *old* disk, and both lost an entry. We took that for a majority with lost data, outside the fault model, and removed old disks from both checks.
  The fault model allows it, and the checks had found [a real bug](lost-snapshot-beside-old-disk.md).

The shard still halted if the log without a snapshot was longer than the third replica's. The fix of that other bug ended this too.
