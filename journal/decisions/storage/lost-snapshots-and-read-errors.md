# Lost snapshots, read errors and the simulated full disk

An independent check of `6b81d4e` reported three defects. Options without numbers were compared by
reasoning only.

## Start-up deleted what it could not replace

With every replica's `snapshot` empty, each one restored the empty state, and a restore deletes all
files that its manifest does not list. The code assumed that a peer always has a copy. Reading every
path that deletes or truncates found more of the kind:

| Loss | What start-up destroyed |
|---|---|
| Snapshot empty, corrupt or missing | The corrupt snapshot, every retained file, and the log entries after the snapshot |
| Snapshot outdated | The files' later bytes, and the log entries |
| Log lost | The bytes beyond the manifest, or every file if there was no snapshot |
| Log damaged twice | The first `*.damaged` files, if a segment number was used again |

| Option | Verdict |
|---|---|
| Refuse to start | One damaged replica would need an operator, although its peers can heal it. |
| Move the files aside, as for a damaged log | Needs twice the space of the history, and the download cannot reuse intact extents. |
| Wait for any peer's snapshot | A peer with an empty disk offers one at index 0. |
| **Run no state machine until a leader sends entries or asks for a download** | Chosen. A leader has every committed entry, and the healing of a minority is unchanged. |

The log entries stay too, so putting the snapshots back loses no acknowledged order. My first version
discarded them at Raft's first write, which I took for a sign of a leader. The test that puts the
snapshots back failed: Raft writes its term and resets an empty log at every start.
`DeferredSnapshotLoss` now stores the term without the damaged mark and postpones that reset.

The dry run of `recover` would have deleted the files as well. Without a snapshot it now answers epoch
0 and runs nothing. With a snapshot but no log it first still truncated to the manifest, because such a
replica can be the best copy. That could lose the last copy of settled fills: they lie beyond the manifest
exactly when `recover` refuses, and it refuses only after the dry run.

| Option | Verdict |
|---|---|
| Decode the position from the snapshot alone | A second decoder for each state machine, and it ignores entries that a leader has sent since the loss. |
| Copy the files | Needs the space of the history again. |
| **Run on `OverlayDirectory`, which hides the later bytes and keeps writes in memory** | Chosen. The replica returns to `Preserving`, and only the step that forces its leadership truncates. |

On ten real nodes with four shards, I emptied all 12 shard snapshots after a load run. The 129,533,979
bytes of retained files had the same checksum after `up`, a refused `recover` and `down`. With the
snapshots put back, the audit of 712,201 fills passed. This ran once.

## Read errors

A failed read raised `StorageException`, which stops the node, and the scrubber read the same block
again after each start. It now raises `CorruptDataException`. That alone is not enough: the repair read
the local extent to find the first differing byte, and a file system reads a block before a partial
write or a truncation inside it. `MemoryDisk` models that, from my knowledge of ext4, not from a test
on a failing device.

| Option | Verdict |
|---|---|
| Delete the file and download it | Deletes intact extents before their replacement exists. |
| Copy the file, with zeros for unreadable blocks | A transient error in another extent would become permanent. |
| **Overwrite the verified extent in whole blocks, evict it, and read it back** | Chosen. If it stays unreadable, the replica stays in repair and the node keeps running. |

On real nodes, a preloaded library made `pread` fail with `EIO` at one byte of a history file until it
was overwritten. The scrubber found it after 6 s, the repair took 139 ms, and the node stayed up.

At first every read error in the write-ahead log counted as damage. With the new `READ_ERROR` fault, 3
of 2,000 simulation seeds (851, 1006, 1116) then lost a majority. Each error lay in unused space, which
the first restart did not read. The node counted as intact, another disk failed, and a later restart
set the whole log aside for a block that held nothing. Recovery now ignores read errors after the
position of the next batch, and reads no body of a stale batch there. The same 2,000 seeds pass with only
that change. An error exactly at that position stays damage, since it may hide an acknowledged batch.

### The log grew up to an ignored error

Seed 32,003,866 halted a shard, and the fault model was first narrowed to excuse it. But the log had lost nothing.
A start ignored an error at position 2944, in unused space, and the node counted as intact. The log then grew to
exactly that position, a second replica lost its snapshot, and the next start set the complete log aside. The defect
was that two starts gave different verdicts on one error.

| Option | Verdict |
|---|---|
| Count every read error as damage | Discards a complete log for an unused block, and failed the three seeds above. |
| Ignore an error at the log's end | Loses an acknowledged batch without marking the replica as damaged. |
| End each batch with a block of zeros | Also covers an error that arises while the node runs, but adds 4 KiB to every synced write. Not built. |
| **Remove each ignored error at the start that ignores it** | Chosen. No cost on the order path. |

Recovery overwrites the unreadable blocks after the log's end. With only that change, the seed's trace is identical
up to the start that had failed, and the run passes. The same kind of error could also wait in a spare segment, which
is now read in the background before its reuse, or in a batch's padding, which is now read with the batch.
`shouldNeverReportAReadErrorThatAnEarlierStartHasTolerated` tries every block of every segment.

An error that arises in a live batch while the node runs is still found only by the next start. If another replica
is without its data at that moment, the group halts: the third replica cannot know that it has every committed entry.

## The simulated full disk

`DiskRecoveryTest.shouldRefuseOrdersWhileAMajorityLacksSpace` failed for a shard on 4 of seeds 1 to 12,
in a snapshot or an index merge that outgrew the remaining space. The simulated write threw, whereas
`SpaceRetry` makes the real one wait. So the simulator had never run the real behaviour, and its
`FULL_DISK` fault accepted a stopped node.

| Option | Verdict |
|---|---|
| More free space in the test, or accept the stop | Weakens the test. |
| Run the task again later | Tasks are not idempotent. |
| Stall all workers once the disk is full | Also stops overwrites and the poll of the free space, which really continue. |
| **Suspend the task in its write, on a virtual thread that alternates with the simulator's** | Chosen. Only used while a capacity is set. |

The test's limits, timing and assertions are unchanged, and it passes on all 12 seeds
(`-Drecovery.seedCount=12`). A stopped node now fails `FULL_DISK`. The throwing write remains as
`EXCEEDED_QUOTA`.

## Explicit states

Preserving files would have been a fourth flag beside `savingSnapshot`, `repairing` and `inDryRun`, with
two nullable fields. `LifecycleState` replaces them all. Writing it showed that the release of one state
machine's snapshot could clear `savingSnapshot` for its successor. The queue of obsolete files, which
two workers shared, now belongs to one state machine's `SnapshotWriter`.
