# Where the tail of a burst came from

## Problem

At 3M/s the matching loops were about half busy, yet a typical second had a p99 of 12 to 30 ms. A log sync took 1.3 ms on
average and 10 ms at p99, and I had taken that for the speed of the disk.

## Method

`open` at 3M/s for 14 to 34 s on 32 vCPUs with nothing else running. CPU profiles had shown nothing, so I recorded waits:

- The scheduler's and the block layer's tracepoints, for 6 s.
- Every loop iteration over 2.5 ms, sync over 3 ms and JVM pause, on one clock with the episodes of answers over 10 ms.

Settings took turns every 0.4 to 1.1 s within one run, so that they shared its host. That removes slow drift, but one stall
of the host still decides a setting's p99, so medians are the better evidence. Other code changed between runs: compare
only within a row. Times are p50/p99 in ms. The switches, drivers and raw results are in commit `ddc93063`.

## The log's writers waited for a CPU

The device answered a write in about 40 µs and a flush in 35. But in 6 s the eight writers spent 7.3 s in run queues, although
their six shared CPUs were a third idle. Every 100 ms an epoch wakes 18 netting workers and five ledger nodes at once.

The three matching nodes' writers now have the last CPU to themselves, where the disk's interrupts arrive. Background files
sync every 256 KiB instead of 2 MiB: the device is serial, and the five ledger nodes hold identical files, so they all reached
2 MiB together.

| Setting, in one run with 27 s of steal | p50 | p90 | p99 |
|---|---|---|---|
| Shared CPUs, write-back every 256 KiB | 8.4 | 17.5 | 27.7 |
| Own CPU, the same | 7.3 | 12.4 | 22.9 |
| Own CPU, sync every 2 MiB | 7.1 | 13.3 | 22.2 |
| **Own CPU, sync every 256 KiB** | 7.7 | 12.8 | 20.1 |
| Own CPU, write-back every 128 KiB | 7.7 | 14.6 | 28.2 |

So the CPU is the gain, and the smaller syncs are barely one. Whole runs went from 7.4/28 to 4.8/13.6, with 10 and 2 s of steal.
I had [tried that CPU before](polling.md), but only in runs that collapsed for another reason.

## The compiler preempted the loops

Long iterations lasted 8, 12, 16 or 20 ms, which are multiples of the scheduler's tick. Compiler threads were allowed on any
CPU, and the loops waited 1.9 s in run queues in 6 s. With those threads confined it was under 0.15 s. Confinement had
once made the cluster collapse. With the log's own CPU it did not, even before the [warm-up](deoptimization.md) existed.

Confining the lookups as well then seemed to starve `resends`, with up to 105 runnable threads. So both kinds may use their
node's pinned CPUs for a second after one in which they waited for more than a second in all. That rule was not measured alone.

## The pace of client writes

| Setting | Quiet host | Host with busy neighbors |
|---|---|---|
| A write every 35 µs | 5.0/12 | 8.9/27 |
| 60% more, gateways only | 5.6/18 | |
| 60% more, both sides | 5.8/17 | |
| 30% fewer | 5.4/16, against 4.7/14 in its run | 8.0/19 |

**Wrong guess:** that gateway loops at 70% had time for more writes. The best pace depends on the machine: a write took 8 µs on
the first host and 15 on the second. The interval is now a multiple of the median write.

| Interval | 8 µs a write | 15 µs, overloaded, with 574 s of steal: p50 |
|---|---|---|
| 35 µs | 5.8/17 | 58 |
| 3.5 writes | 5.7/15 | 43 |
| **4.5 writes** | 5.2/13 | 34 |
| 5.5 writes | 6.2/35 | 45 |

## The layout

With a cheaper admission the hottest shard no longer needs 18 matching loops. 15 matching, 6 gateway and 5 load loops gave
7.4/38 and 8.5/20 on slow hosts, where 18/4/4 gave 14/35 and twice collapsed, though with more steal. Quiet seconds on a fast
host had a p99 of 7 to 8.7 against 7.7 to 9.7. I chose 15/6/5. Flows that are heavy on matching lose a sixth of their loops.

## Heap growth

Once entries allocated less, a young collection came only every 20 s, and the log's pages filled the heap meanwhile. Growing
it took 149 ms inside a pause. The young generation is now at most 30% and a collection starts at an occupancy of 60%, so both fit.

## News

A shard that turns hot got its loop after 600 to 800 ms, which alone uses up a third of the slow answers that a p99 allows.
A rise of 18 points now counts after three samples of 40 ms. It was not measured alone.

## Tried without a gain

| Idea | Result |
|---|---|
| `sync_file_range` instead of a sync for background files, which saves a sixth of the device's operations | 4.7/20 and 4.7/14 against 4.6/12 and 4.8/14 |
| Spreading an epoch's ledger entries over 15 to 60 ms | 4.8/14 against 4.6/12; 6.3/22 against 6.3/22. It delays settlement. |
| One or four entries in flight instead of two | 4.7/11 and 4.6/13 against 4.7/14; on slow hosts one entry added 0.3 to 1.1 to the median |
| Writing node links 60% more often | 4.6/13 against 4.7/14 |

Pausing the CPU for about 10 µs between empty polls is kept on weak evidence: medians of 4.6, 5.2, 6.8 and 12.4 against 4.7, 5.2,
6.8 and 13.6.

## The disk in a full burst

Most of the trials above were too short to meet the next limit. In full bursts, typical seconds had a p99 of 5 to 10 ms until,
after 32 to 65 s, log syncs rose to 10 ms and more for most of the rest. A trace of such a period showed no single slow operation.
The device was 90% busy, and a slow write of the log had nine requests ahead of it on average, since every worker could sync at once.

So I took up `sync_file_range` after all, with one chunk at a time in each process. **It is not the cure.**

| Background writes, 3M/s for 90 s | p99 of each run | Refused |
|---|---|---|
| Sync every 256 KiB | 504, 408 | 404, 2,788 |
| Write-back every 256 KiB, one at a time | 10.7, 4,948, 655 | 0, 514,876, 116,564 |
| Write-back every 2 MiB, one at a time | 3,228, 1,196 | 2,332,829, 700,640 |
| `c65f4d68`, before all of this: sync every 2 MiB | 19 | 0 |

The old build's one run never met the slowdown, so I suspected the smaller chunks. The runs with 2 MiB rule that out. All builds
write 163 to 173 B for a request. **Whether the old build was lucky or this one has a regression is open**; they did not run in
turn. Suspects are the warm-up's own writes just before the load, and the three writers' single CPU.

One run at 2M/s, with 103 s of steal and syncs of 256 KiB, had 5.9/23.

## The hot shard

`news` held 3M/s for 13 s at 5.0/20 on 18 matching loops, with its hot leader's loop 75% busy. With another seed and 90 s, that loop
reached 98% and the shard fell behind after 14 s, while the median shard's p99 stayed at 13 ms. Its rate is at the limit of one thread.
Moving reports, packing and Raft off that loop is still untried.

## Attributing late answers

A temporary trace put loop iterations over 3 ms, log writes over 3 ms and JVM pauses on one clock with the scheduled times of answers over 10 ms, and blamed the longest
event that overlapped each. `open` at 3M/s at `203681f7` on the EPYC; percent of all requests, of which the target allows 1:

| Steal, s | Late | Log writes | `RequestPipeline` | Long iterations of the load | Descheduled loops | Collections | No stall |
|---|---|---|---|---|---|---|---|
| 6 | 6.1 | 2.1 | 1.3 | 0.3 | 0.15 | 0.24 | 1.8 |
| 58 | 25.3 | 16.5 | 2.7 | 1.4 | 1.3 | 0.34 | 1.7 |

**Wrong guess:** that collections were the largest cause. `RequestPipeline` stalled for up to 42 ms when one late cancel [indexed a generation of ended IDs](overload-backlogs.md).
Even without any stall, a median of 6.4 ms leaves too many answers late.

A trace of the block layer showed two avoidable loads on the serial device. Neither change was timed alone.

- **Read-ahead.** Workers read 7 to 36 MB/s in requests of 0.3 to 0.8 MB on average, because the device's read-ahead is 8 MiB. Large reads and the log's scrubber now ask for exactly their range.
- **Zeros.** A matching node pre-wrote 0.5 GB of log a few seconds after its first traffic, which is inside the burst if nothing precedes it. A node that warms up now does it at its start.

Between 14 and 40% of the log's writes also write the inode, whose modification time has changed. Syncing another file instead would avoid that, but flushes the device only on some file systems.

## JVM options

Eight JVMs ran `ShardBenchmark` at the same time on the Xeon, which resolves about 2%. Medians of 16 iterations, in ns for a request:

| Options | Time |
|---|---|
| The nodes' own, twice | 904, 902 |
| No safepoints in counted loops | 909 |
| Also no unrolling, vectorization or range check elimination | 927 |
| Twice the inlining limits | 968 |
| AVX2 only | 918 |
| The parallel collector | 921 |
| Default trap limits, with type speculation | 861 |

Only the last gains, and it [costs more at the step to a burst](deoptimization.md).
