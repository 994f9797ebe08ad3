# An intact log was set aside after a failed sync and a later power loss

**Found by.** Simulation seed 41000724 at commit 482ce673. Shard 1 stayed at epoch 35 after all faults were repaired.

**Symptom.** A node logged `length is 4096, expected at least 4224` for a segment, and set its whole log aside, although no fault had damaged its disk.
Another replica of the shard had just been wiped, so the group halted with `MAJORITY_DAMAGED`.

**Wrong guess.** The run had 13 revisions, and the shard exchanged a voter 30 ms before the wipe, so membership changes were the first suspect.
A dump of each replica's status showed one membership on all three voters, and two of them damaged. The simulator had kept to the fault model.

**Cause.**

1. A batch did not fit its segment and extended the file. Its sync failed, so the new length was visible but not durable.
2. The next process took each segment's length from its file. The sync of its recovery stores nothing that a failed sync has abandoned.
3. The segment was recycled, and the batch headers named it with that length.
4. A power loss restored the durable length. A file shorter than its header says is damage.

**Fix.** If the file for the next batch is longer than the last header says, recovery overwrites its last block with a write-through write, which makes the length durable.
Only that file can have been extended by a failed batch, because a failed write stops the node. The block lies after the end of the log.

**Rejected.** Accepting a shorter file would hide a real truncation. Truncating the file to the length in the header also works, but the lengths that recovery has already listed would need a correction.

**Test.** `WalSegmentLengthTest`: 7 of its 24 cases failed before the fix. With the fix, the seed's trace is the same up to that start, and the seed passes.

**Gap.** The simulation notices a log that is set aside without injected damage only if a group halts as a result.
