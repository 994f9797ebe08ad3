# The step to a burst starved the writers of history

## Problem

Some bursts of `news` at 3M/s stalled for seconds from their start, with no long iteration and no long collection. A comparison with release 0.4.0 (a model's) showed it, and took it for a regression.
[The runs](../../runs/bursts-against-0.4.0.md#the-search-for-the-cause) have every figure.

## Cause

A sampler read each thread's `schedstat`, the metrics and the JVMs' logs once a second, and a trace timed each suspension of applying.

1. **The warm-up had almost no traffic.** Its first round only connected. Half of the second went to the opening auction, whose requests waited for the retries of its own faults. A node served 0.1 to 0.35M requests, and its shards were seldom hot.
2. **So the step discarded compiled code.** The three matching nodes had 34 to 63 traps in five seconds, many in admission, drafts and blocks, and compiled for 4 to 10 s of CPU time.
3. **The compilers filled the five shared CPUs,** with about 25 runnable threads. The workers got 0.4 to 0.9 cores, and waited for 6 to 12.
4. **The hot shard then stopped applying** in `RequestIndex.findResult`, which waits for the history's writer, for up to 2 s a second over the three replicas. Its loop was a third busy, and it served 0.2 to 0.4M/s of 1M/s.
5. From about 3 s of backlog, the load generator also paused for collections of 1 to 3.5 s.

Release 0.4.0 has the same warm-up and the same stalls: 3 of its 4 later bursts had one, on a disturbed host. Whether the builds between had them more often is not shown.

| A stalled burst, by second | Ack p99, ms | Hot shard, M/s | Its leader's loop | Compilers: running, waiting, cores | Workers: the same | Why the last were last |
|---|---|---|---|---|---|---|
| 0 | 85 | 0.50 | 63% | 1.0, 4.7 | 0.5, 4.4 | 41 traps |
| 1 | 185 | 0.74 | 99% | 2.7, 25.4 | 0.9, 12.4 | Code that waits for the compiler |
| 2 | 410 | 0.35 | 35% | 2.7, 17.6 | 0.7, 8.4 | Waiting, in traced runs for the writer |
| Second 2 with the new warm-up | 17 | 1.0 | 86% | 0.8, 0.8 | 1.3, 2.5 | |

## Options

Bursts of 8 or 9 s, in turn. A round is in seconds, and `b` marks one of plain bursts without faults. The compile time is that of the matching nodes in the first five seconds.

| Option | Compile time, s | Ack p99, ms | Steal, s | Verdict |
|---|---|---|---|---|
| Rounds 4, 10 | 7.9, 3.7 | 7,340, 56 | 169, 1 | Before |
| The same, with the optimizing compilers at nice 10 | 9.5, 5.0 | 54, 16 | 16, 0 | |
| Rounds 4, 10, b12 | 3.4, 2.1 | 46, 16 | 8, 2 | |
| The same, at nice 10 | 2.8, 1.8 | 25, 19 | 9, 1 | |
| Rounds 4, b10, 10, b8 | 1.7, 1.8 | 55, 46 | 33, 2 | The first round does nothing. |
| **Rounds b12, 10, b8** | 2.2, 2.5, 2.8 | 34, 37, 21 | 2, 4, 3 | Chosen, in `faa3c754` |
| Rounds 4, 6, to provoke the stall | 8.7, 9.1, 11.2 | 12,321, 6,849, 1,868 | 92, 4, 0 | Two refused requests. |
| The same, at nice 10 | 10.0, 7.0, 8.8 | 668, 2,261, 287 | 14, 5, 2 | None refused. Built in `017d140f`, and removed. |
| The same, with lookups always allowed on the loops' CPUs | 9.2, 10.4, 11.2 | 7,143, 8,323, 7,438 | 5, 1, 1 | No gain. Two refused requests. |

The lower priority would also help a node that had no warm-up. I removed it because both bursts of `wide-books` with it had a slow step. Two later ones without it were slower still, so it is probably worth restoring.

## Cost

A warm-up takes 16 s longer, so `up` and each node of a `restart` in an idle cluster wait that much more. No test fails without the change, because tests assert no speed.

## What stands in the way

- **`wide-books` has a worse step than the release:** up to five seconds at 0.1 to 1.2 s, in four runs of four. None was sampled, so the cause is not known. Suspects are the rounds of bursts, which have only the mix of `open`, and the yielding sweeps of `02051483`. Before both, its p99 was 64 ms to 3 s.
- **The first second of `news`** has a p99 of 26 to 65 ms, while about 13 shards leave the hot one's loop.
- **A disturbed host** fills the loops to 90%, and then a backlog of 1 to 2 s builds with any warm-up.

## Wrong guesses

- That starved lookups held the hot shard. Freeing them changed nothing.
- That confining the compilers had weakened the warm-up. Threads are confined only after it.

The collector's options, the fixed heaps and the balancer's change were not timed alone. No sampled stall began with a collection of over 60 ms.

## The warm-up does not cause the stall of wide books

Bursts of `wide-books` at 3M/s for 10 s, in turn, all verified. The host was disturbed in four of the six runs.

| Build | Ack p99, ms | Steal, s | Refused | Compilation in the first 5 s, CPU s |
|---|---|---|---|---|
| `560e8555` | 8,520, 170, 2,408 | 45, 4, 43 | 1,113, 0, 0 | 4.1, 3.4, 5.5 |
| The same without `faa3c754` | 6,881, 3,736, 6,357 | 44, 0, 21 | 0, 0, 10,083 | 11.3, 8.6, 9.0 |

In the quiet run of `560e8555`, the matching loops were 90 to 99% busy, and the compilers hardly waited.
