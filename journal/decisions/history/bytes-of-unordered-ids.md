# The bytes of unordered IDs

## Problem

New requests with random and text IDs, without any retry, did not hold 3M/s for 90 s. On a host without steal the loops were 78% busy, and the [burst ended](../../runs/unordered-ids.md) when the shared disk slowed down.
Each ID is written three times on each of three replicas: to the log, to a block and to the index.

## Changes

Bytes for a request on one replica, from a replay of `RESENDS` on 16 shards with one seed: 15M requests before, and 5M after.

| Part | Before | After | Change |
|---|---|---|---|
| Log | 20.3 | 20.3 | None. 12.6 are IDs. |
| Blocks | 28.3 | 25.0 | A UUID takes 21 characters of six bits and two more bits, in place of 32 or 36 characters |
| Index, level 0 | 5.4 | 4.6 | Elias-Fano pages in place of varints. Each merge writes the entries again. |
| Snapshots | Not measured alone | | A UUID takes 16 bytes in place of 32 or 36 |

The UUID's characters share the column of other texts, so the reader needed no new offsets, and a later text can still take its prefix from one. Neither change was timed alone.
Snapshots need no cluster version for it, since no earlier release wrote those codes.

A merge now waits for the shard's writer before each slice, so that a slow disk serves blocks and snapshots first. `MergePriorityTest` shows the order. Its gain in a burst was not measured.

## Not built

Bounds are bytes for a request on all nodes, of about 185. They are computed from the replay's columns.

| Option | Bound | Why not |
|---|---|---|
| A block names a resting order only by its sequence | 14 | Reports, fills and retried cancels would read a second block for 0.39 orders in each request |
| Merge 16 segments at once, skipping level 1 | 11 | A leader would probe four more filters for each request, about 2% of the loops' time |
| Twice the log between snapshots | 4 | Twice the replay after a restart, and twice the log in the heap |
| 36 bits of a hash in place of 40 | 3 | A collision for each 1,000 new IDs on the largest shard, and more as it grows |
| Background writes pause while log syncs are slow | None, but it moves them | Snapshots force the same bytes out within 8 s. No host that was available slowed down on demand, so it could not be tuned. |
| Pre-write the log to 1.5 times its budget | The zeros of the first 4 s of a stall | Suspected from 776 MB/s at 2.2M/s after a stall, and not confirmed |

All but the last two together would leave about 153 B, or 460 MB/s.

## Wrong guesses

- **That the loops' time was the limit.** The first profile came from a run that other work had disturbed. The code for IDs is about 16% of a loop, and no method of it has over 2.1%, so I changed none of it.
- **That this disk sustains 500 MB/s and no more.** That depends on the host: see the run of plain writers.
- **That only the disk stalled the nodes.** Each also [paused for 700 ms](../performance/garbage-collector.md#large-arrays-in-a-mixed-phase).
