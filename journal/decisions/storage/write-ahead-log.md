# The shared write-ahead log

## Problem

A node hosts up to 64 Raft groups, and an acknowledgement waits for a sync on two nodes. The log
must overwrite allocated blocks to sync quickly, must stay small on an idle cluster, and must not
present a damaged disk as a merely shorter log.

## Decisions

**Order in the headers, not in the file names.** Naming segments by sequence number needs a rename
and a directory sync for each recycled file. On the writer that is a file-system journal commit in
the order path; in the background it races with the writer for the next number. Instead each batch
names the file of its successor. That also reveals the loss of the *newest* segment, which
consecutive names cannot. The price: the roll is decided one batch early, so up to 1/16 of a segment
is unused, and a batch larger than the remainder extends the file.

**Pad, never rewrite.** Refilling the last partial block would save space at low rates, but a torn
write could then destroy acknowledged records. Each batch takes at least 4 KiB.

**A damaged log is dropped whole.** Keeping the readable prefix would need a crash-safe rewrite and a
durable damage flag for each group, written before anything else. An empty log needs neither: no
hard state already means "lost my disk". The snapshots remain, so peers resend only recent entries.
The files are renamed rather than deleted, in case a majority is damaged.

**Recovery syncs what it reads.** A killed process can leave a batch that is readable but not durable.
Raft would acknowledge it, and a later power loss would remove it.

## Measurements

One process submitted 9,000 bytes every 100 µs (90 MB/s) for 2 s, of which the last 1.6 s count.
Latency from scheduled time to completion, p50/p99 in ms, in three alternating rounds, on ext4. The
32-vCPU machine was shared with parallel builds (load average about 9), so only the ranking within a
round means much.

| Variant | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Pre-written, recycled segments | 0.33/1.12 | 0.54/12.3 | 0.27/0.63 |
| Sparse segments only | 0.51/3.31 | 5.76/16.4 | 0.39/19.0 |
| Recycled, beside a new 128 MiB file every 0.7 s, synced every 2 MiB | 2.59/13.4 | 0.34/2.15 | 0.34/2.16 |
| The same, synced once per file | 462/850 | 0.25/25.8 | 0.30/18.4 |

Pacing won p99 by at least eight times in every round. Other intervals than 2 MiB were not tried.

## Do the crash tests bite?

Four bugs were planted, one at a time, and each failed `WalCrashTest` or `SnapshotStoreTest`: no sync
during recovery, no hard states at the start of a segment, no sync of the WAL's directory, and no sync
of the retained files' directory before a snapshot.

They missed one real bug, which the whole-cluster simulation found: after a *failed* sync, the page
cache can keep a batch readable although no later sync stores it. A restarted process continued after
it, and the next power loss left a hole. The writer now erases that batch's header before it stops.
