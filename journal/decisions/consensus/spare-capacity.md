# A return takes only spare capacity

## Problem

A zone's return [collapsed the burst](../../runs/zone-loss-and-return.md), but only beside `rivanne record`. Its reader of `gateway-1` resumes when that gateway returns, and asks for 33 s of every shard.
Those scans shared a pool, and five CPUs, with the writers and merges of history. A shard stops applying when those fall behind.

## Scans

| Option | Outcome |
|---|---|
| A low priority for the scans' threads | Not built. A starved thread delays every safepoint of its JVM; with ten busy workers at the usual priority, reaching one already took 10 to 24 ms. |
| A pool of two threads | Not built. It would slow `audit`, `day archive` and `fills` fivefold on an idle machine. |
| A limit in bytes for each second | Not built. The right rate depends on the machine. |
| **A pool of their own, which halves its concurrency while its threads wait for a CPU** (`SpareCapacityExecutor`) | Chosen. It keeps at least one task running. |

## The start of a JVM

A returning node started on all unclaimed CPUs, which include the shared ones. It now starts on those that the stopped nodes have vacated, and a ledger node stays there until it has caught up.
Autogroup scheduling makes this matter: a survivor's weight is divided among all its runnable threads, the polling loops too, so a new process outweighs its workers several times.

## Results

One run each on 32 vCPUs, in turn, with both changes and fixed heaps. Times are the range of the p99 of single seconds, in ms.

| | Steal, s | While the JVMs start | Catch-up | Refused | Workers' wait for a CPU in the catch-up, cores |
|---|---|---|---|---|---|
| Beside `record`, before | 40 | 43 to 264 | 24,000 to 40,000 | 1,368,043 | 12 to 13 |
| After | 20 | 16 to 187 | 31 to 276, until the load itself paused for 6 s | 0 | 2.0 to 3.5 |
| Without `record`, before | 31 | 24 to 385 | 17 to 426 | 0 | 0.9 to 2.1 |
| After | 1 | 12 to 77 | 16 to 391 | 0 | 0.6 to 1.8 |

The start's change acts alone in the third column, and the scans' in the fourth. The steal differs, so the third is weak evidence.

**The cost is slower scans on a saturated machine.** The survivors scanned with 1.3 cores instead of 2 to 2.5. The sessions that returned to `gateway-1` shared the old reader's passes, and got their fills 39 s late, against 54 s before.

## A slow log

A batch of the log ended at 1 MiB, so syncs of 50 ms allowed 20 MB/s. The burst appends 36. A batch now holds 4 MiB, which is written with one system call.
No limit at all was not tried: the buffers would then follow the backlog.

## Wrong guesses

- *The downloads saturate the disk.* A sync stayed below 2 ms on average in the collapse.
- *The load generator's heap is the trigger.* It paused 42 s after the collapse began. It [does prolong one](../../bugs/testing/load-pauses-for-late-reports.md).
- *`record`'s credit limits, auctions and busts discard compiled code.* They do, but in the seconds before the burst.
- *An earlier rule had fixed one dead and one slow node.* It had removed one of two reasons for which that node gave up its leaders, and the limit of the batch was the cause of the backlog.
