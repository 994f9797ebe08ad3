# A corrupt snapshot beside an empty disk halts a shard

**Fixed if the third replica has every entry.**

- **Found by** an independent test of storage (a model).
- **Symptom.** One bit of one replica's `snapshot` flips, another replica's disk is emptied, and all three start. The shard reports a lost majority, although the third replica has everything.
- **Cause.** A replica without its snapshot starts as damaged and ignores its entries, although its hard state and log are intact. It fetches a snapshot only from a leader, and two damaged replicas allow none.
- **Fix.** Handshakes and votes name the end of the log, and such a replica names that of its unusable one. `Tally` does not count it as damaged beside an undamaged replica whose log is as up to date.
  With its log, it would have granted every vote that the other grants, so the election is one that the intact replica would have allowed.
- **Tests.** `CorruptionRepairTest.shouldElectALeaderWithOneSnapshotCorruptAndAnotherDiskEmpty`, `LostSnapshotTest`, and `boots.pml` with `SNAPSHOTS`.
- **Cost.** Two varints in each vote and handshake.
- **Wrong guess.** The first model and the first random test allowed lost snapshots beside an *old* disk, and both lost an entry. The model's trace does not use the new rule, and the random test fails without that rule too: one damaged and one old replica are a majority with lost data, which the fault model excludes.
  The replica could refuse candidates behind its lost log, but a reboot of all three would then halt whenever that log has an uncommitted tail. Both checks now use empty disks only.

**Open.** If the log without a snapshot is longer than the third replica's, its tail may be committed, so the shard still halts, and `recover` applies. A kill under load can leave that state.
That replica would have to fetch a peer's snapshot at or beyond its log's release, and then start with its own entries. The peer may first have to apply entries without a leader, up to its stored commit index.
`CorruptionRepairTest.shouldElectALeaderIfTheReplicaWithTheCorruptSnapshotHasTheLongestLog` is expected to fail.
