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
Later changes of the scans themselves [reduced that](../../runs/zone-loss-and-return.md#after-the-changes) to between 3 and 12 s.

## The compiler at the step

The step to a burst starts about 200 compilations in each matching node. After a second of waiting, the compilers [were let onto the loops' CPUs](../performance/stalls.md#the-compiler-preempted-the-loops), and the loops then waited
1 to 2.6 cores' worth. That backlog lasted into the zone's loss. One build ran with and without the rule for compilers, in turn, with 24 to 37 s of steal. These are the p99 of the first seconds, in ms:

| Run | Compilers may preempt loops | They may not |
|---|---|---|
| Seed 5, with the loss in the fifth second | 93, 1,466, 4,915, 4,325 | 63, 112, 55, 52 |
| Seed 298873254 | 90, 1,212, 3,064, 3,441, 2,834, 2,089 | 81, 123, 47, 244, 1,180, 1,630 |
| Seed 9 | 47, 251, 1,147, 2,228, 2,376, 1,843 | 111, 137, 61, 1,761, 4,227, 3,867 |

They now stay on the shared CPUs of a machine with 16 or more. **That is a partial gain, and the third run is worse.** Two of these three runs stalled from the fourth second, with short commits and no wait of the loops, for a cause that I did not
find. The workers waited 4 to 5 cores' worth, so a starved writer of history is one suspect, and a method that waits for the compiler another. A smaller machine keeps the rule, since confinement [once collapsed](../performance/polling.md) without a CPU for the logs.
Lookups keep it everywhere, and the compilers' wait no longer triggers it for them.

## A slow log

A batch of the log ended at 1 MiB, so syncs of 50 ms allowed 20 MB/s. The burst appends 36. A batch now holds 4 MiB, which is written with one system call.
No limit at all was not tried: the buffers would then follow the backlog.

With one node dead and a second slow for 7 s, the mean sync fell from 300 to 75 ms, and two runs refused nothing. Their p99 still rose from about 350 to 1,800 ms, against 19,000 with only the other changes. Commits took 88 ms, so the rest
is a queue before the leader. I suspect a client's window of 16,384 requests for a shard, or the two busy gateways, and tested neither.

A node also counted a peer that had only just restarted. Its slow syncs then made it give all its leaders to the third node, although each commit still needed its log. A node now announces its delay only once it has caught up. That was shown in the simulator only.

## Wrong guesses

- *The downloads saturate the disk.* A sync stayed below 2 ms on average in the collapse.
- *The load generator's heap is the trigger.* It paused 42 s after the collapse began. It [does prolong one](../../bugs/testing/load-pauses-for-late-reports.md).
- *`record`'s credit limits, auctions and busts discard compiled code.* They do, but in the seconds before the burst.
- *An earlier rule had fixed one dead and one slow node.* It had removed one of two reasons for which that node gave up its leaders, and the limit of the batch was the cause of the backlog.
