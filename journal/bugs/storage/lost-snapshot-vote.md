# A corrupt snapshot beside an empty disk halts a shard

**Open.**

- **Found by** an independent test of storage (a model).
- **Symptom.** One bit of one replica's `snapshot` flips, another replica's disk is emptied, and all three start. The shard reports a lost majority, although the third replica has everything.
- **Cause.** A replica without its snapshot starts as damaged and ignores its entries, although its hard state and log are intact. It fetches a snapshot only from a leader, and two damaged replicas allow none.
- **Design, not built.** Before its handshake, such a replica fetches a peer's snapshot at or beyond its log's release, as a repair does, and then starts with its own entries and vote. The peer may first have to
  apply entries without a leader, up to its stored commit index.
- **Test.** `CorruptionRepairTest.shouldElectALeaderWithOneSnapshotCorruptAndAnotherDiskEmpty`, expected to fail. No data is lost: the files stay, and `recover` applies.
