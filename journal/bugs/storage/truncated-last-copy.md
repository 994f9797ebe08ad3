# A start deleted the last intact copy of an extent

- **Found by** an independent test of storage (a model).
- **Symptom.** One replica lagged, one had an empty disk, and one had a flipped bit. The lagging one had the extent, truncated it at its start, and the shard halted for good.
- **Cause.** Each restore of a state machine cut the retained files to the snapshot's manifest, and relied on a replay that needs a leader whose log still reaches back. The end of
  an abandoned download and the installation of a snapshot did the same. A download also accepted snapshots from before the leader's log, twice a second.
- **Fix.** `TrailingBytes` hides those bytes from the state machine, which overwrites them, while peers can still fetch them. The rest is deleted once the replica has applied all that a leader
  had after the start, and all that it has tried to download. An installation deletes only the files that the replaced snapshot listed, unless the disk is exhausted and a majority has committed beyond the
  replica's log. The repair of an unreadable extent no longer truncates the bytes behind it. A download names the start of the leader's log.
- **What keeping them broke.** Trailing bytes can be torn, so a repair now adopts a peer's differences one range at a time. They can be unreadable, so an append overwrites such a block whole.
  After a failed sync they can exist only in the page cache, so a download syncs and evicts them first.
- **Option that lost.** A replay to the stored commit index. That index trails the files, and covers no downloaded byte.
- **Tests.** `LatentCorruptionTest.shouldRepairAFileFromBytesBeyondTheSnapshotOfTheLaggingReplica`, with the mutant `start-deletes-trailing-bytes`, and four cases of `SnapshotStoreTest`. The simulator
  excused a lost byte whenever no replica had it; it now also requires that each replica which had it has lost it to a fault.
- **Cost.** One more read of a block for each append during the replay, and the space of the trailing bytes until the replica has caught up. The speed was not measured.
