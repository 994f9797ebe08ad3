# Repairing corrupt files, and full disks

## Problem

A review of the first snapshot transfer found that it copied files without checking them. A flipped
bit in a leader's cold history would reach every replica that it refilled. It also repaired one file
at a time, from one peer, and found corruption only when something read it.

## Options

| Option | Why not |
|---|---|
| Let each state machine verify its formats after a download | One verifier for each format, and it names a file, not a range. Three copies that are each corrupt somewhere stay corrupt. |
| Checksum the files by reading them back at each snapshot | Certifies whatever was damaged between the write and the snapshot, and reads every byte a second time. |
| **Checksum 1 MiB extents as they are written, and list the checksums in the manifest** | Chosen. Download, repair and scrubbing become one comparison that knows no format. |

These were compared by reasoning, not by measurement. The cost is a second CRC-32C pass on the
background writer, which I did not measure.

A repair first targets the replica's own snapshot, so it needs a peer only for extents that really
differ. Repairing under a running state machine would avoid a leader change, but an open handle of a
deleted file would keep taking appends. So the state machine always stops.

## Other defects that the review found

- A state machine that was restored within one term counted as leader before it had applied its
  predecessor's proposals. A replica now resigns when its state machine stops.
- Writer tasks kept running after one had failed on a corrupt file, so a snapshot could record a gap.
- A snapshot that vanished between start and restore gave an empty state at the old index.
- A deleted snapshot with no later log entry left a replica suspect instead of damaged, so `trust`
  would have accepted it. The log now records that a snapshot exists.
- A download that no peer could serve kept an intact replica stopped for good. My first fix waited
  for a moment without an attempt, which never came: the scheduler ends one attempt and starts the
  next in the same call.

## Full disks

Only the leader's own free space refused orders, and the first `ENOSPC` stopped a node. Peers now
send their disk condition in keepalives, and the ledger in its cuts. A refusal is itself a log entry,
so retries would have consumed the reserve; a node that lacks space therefore cuts its log budget to
a sixteenth. A write that lacks space waits and retries. A sync never does.

## On real processes

Nine nodes and four shards shared one 1,100 MiB tmpfs with a reserve of 200 MiB, under
`load open --rate 60000`, on a busy machine. Each step ran once.

| Step | Result |
|---|---|
| Filled to 150 MiB free | The order 3 s later was `busy`, `disk_full`. Settlement kept up. Free space fell to 59 MiB, so nodes that share a file system need a large reserve. |
| Filled to the last byte | `busy` after 3 s, `unknown` after 15 s. Settlement stopped at once, because a log's first segment is sparse. No node exited. |
| Freed | The order 3 s later was accepted. The load verified, and the audit of 1,693,819 fills passed. |
| 17 files of two running nodes flipped, truncated or deleted | Three shards were repaired within 2 s, the fourth after 23 s, during the audit, which passed. The ledger replica had no snapshot yet, so the scrubber had no checksums for it, and it logged no repair. |
| All 44 files of three stopped nodes damaged likewise | `up` took 17 s, and the audit passed. |

## A full disk, after gateways learned to answer `busy`

The same set-up, filled to the last byte for 35 s. Of 12 orders, 11 were `busy`, `disk_full`. One,
after 8 s, was `unknown`, as an order is that was forwarded just before its shard blocked. The first
order after freeing the space was accepted. The load's backlog then used up the reserve, and trading
resumed once the file system was enlarged. The load verified, and the audit of 5,576,922 fills passed.

## A flipped bit, a wiped disk and a lagging replica

Simulation seed 3,023,266 halted a shard, and the first verdict was that no copy of one extent remained.
The fault model was narrowed to match. That was wrong. The flipped bit was in byte 5,521 of 8,311, and
the lagging replica had the first 7,877 bytes intact. It refused to serve an extent of which it had only
a part. A peer now sends what it has, and the repair verifies that prefix together with its own suffix.

If the bit lies beyond the lagging copy, two of three disks have lost a byte that the third never had.

| Option | Verdict |
|---|---|
| Locate a single flipped bit from the CRC | Not built. It would also "correct" 0.2% of other damage to a 1 MiB extent, and real disks lose whole sectors. |
| Stop injecting disk faults while a flip is unrepaired | It would have hidden this bug. |
| **Keep the faults; if the disks prove the loss, require a clear status, restore the byte and run every check** | Chosen |

`LatentCorruptionTest` scripts both cases. None of 57,000 random seeds reached the second.

Two of those seeds failed for another reason: the audit was the first to read a flipped bit, passed
by asking another replica, and files were compared during the repair. The run now waits until every
node is up again. Both seeds pass on the same build with only that change.
