# The step to a burst: deoptimization and first uses

All cluster figures are for `open` on an idle 32-core machine of 62 GiB, one run each, in ms. Steal time
varied from 9 to 228 s between runs, so compare the first seconds with the later ones of the same run.

## Problem

At 2M/s, the first two seconds of a burst had a p99 of 340 and 272, and the later ones of 20 to 40.
`-Xlog:deoptimization=debug,jit+compilation=debug` showed about 130 traps and 240 optimizing compilations in a
matching node within two seconds of the step. The traps were in code that a tenth of the rate never reaches: a
full frame buffer, an entry at its target size, a suspended state machine, a history lookup, the first snapshot.
One trap discards a whole compiled unit. The order path then runs in the interpreter and in profiling code, whose
counters five loops share, until the compiler gets a CPU. The node's first collection, of 40 to 63 ms, fell into
the same seconds; see [the collector](garbage-collector.md#the-first-collection).

## Options

At `14ffe0d`, 2M/s for 6 s after 14 s at a tenth. In all three the load ran without traps, and the nodes'
first collections preceded the burst.

| Nodes | p99 by second | p99.9 | Traps in the first 3 s | Steal |
|---|---|---|---|---|
| Default compiler | 62, 72, 30, 34, 42, 27 | 82 | 44 | 40 s |
| AOT profile | 66, 81, 98, 43, 34, 39 | 111 | 49 | 228 s |
| **No traps** | 32, 36, 27, 33, 22, 22 | 46 | 1 | 40 s |

**No traps** means `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` and no type speculation. The compiler then treats
every speculation as one that has already failed, and compiles the untaken branches too. It needs no training, and
also covers a restarted node, a failover and a workload that nobody foresaw.

**Its price is CPU time in steady state.** `ShardBenchmark`, two JVMs of each at the same time on a machine with
other work, in ns per request:

| Compiler | Time |
|---|---|
| Default | 668, 767 |
| Trap limits of 1 | 728, 775 |
| No traps | 810, 842 |

So about 15%, with a wide error. The matching loops of the cluster took 3% more in one pair of runs and 13% more in
another. I took that price, because two bad seconds of 90 fail the p99.9 at any rate. With polling loops at 3M/s, which
overloaded a hot shard in both runs, the median was 14 without traps (35 s) and 109 with them (12 s). A later pair at
2.5M/s, on an unfinished version of the polling loops, collapsed on both sides (median 74 without traps, 45 with them),
with matching loops only 60% busy and log syncs of 16 and 5 on average. It decides nothing, and I did not find its cause.

**AOT profiles** (JDK 25) keep the speculation, and learn its exceptions in a training run.

- Trained for each role on a real 16-shard cluster, and measured on the same flow and size, they cut the traps of the
  step from about 55 to 7. That made me expect them to win.
- Trained in one JVM, which is what a launcher can do, and measured on 64 shards at three times the rate, they cut
  nothing. That run also had the most steal time, so its latency proves little, but the trap count does not depend on it.
- Training took 41 s and four minutes of CPU time, for every build, JDK and host.

**Trap limits of 1** let each method speculate until it has failed once. That is cheaper, but the step still had 24 traps
on 16 shards, against about 55.

**A private cluster inside each node** was not built. It is the training run again, at every start of ten JVMs, and it
would keep a restarted replica away for that long. It would also share the weakness above: it covers only what it foresees.

**Wrong guess:** that the trap limits alone suffice. Type speculation has a limit of its own, and caused most of the 36 traps in the
step's first second.

## What no option compiles

A branch whose class is not initialized, or whose lambda is not linked, remains a trap.

- **Classes.** A matching node or gateway with pinned loops initializes the order path's classes before it starts, in
  0.6 s. On 16 shards, the two nodes' traps under load went from 4 to 0. Latency was not measured alone.
- **The first snapshot.** A watchdog that sampled every step of a loop beyond 2 ms of CPU time found it in most samples:
  linking about 50 lambdas held a loop for 20 ms, two seconds into the burst. A loop now takes its first snapshot after 256 KiB
  of log. Not measured alone.
- **Still there:** the first history lookup (8 ms on 16 shards, since lookups start only with a backlog), and three
  traps at the first leadership handover or closed connection.

## Scrubbing

Twenty loops read up to 80 MiB/s from the disk that syncs the log. A loop that appends more than 512 KiB/s now scrubs
at a sixteenth of the rate. Stopping altogether would leave a venue that is always busy unscrubbed. Not measured alone.

## Reversed in part: limits of 1

With [polling loops](polling.md), whose busy time can be read, the price of no traps was larger than the benchmark said.
One run each, on an idle machine of 128 GiB, with 18 matching loops unless stated:

| Trap limits | Loops busy at 2.4M/s | 3M/s for 18 to 20 s | 1.2M/s on 15 loops: p99 of the first seconds; p99.9 |
|---|---|---|---|
| Default | 43 to 68% | Held: p99 114 ms, busiest loop 72% | 42, 169, 505, 73; 305 ms |
| **1** | Not run | Held: p99 96 ms, busiest loop 80% | 31, 26, 22, 16; 34 ms |
| 0 | 62 to 82% | Failed: 2.1M refused, busiest loop 99% | 18, 28, 17, 10; 29 ms |

Limits of 1 are the only setting that carried 3M/s and also kept the step of a moderate burst short. The default's run at
1.2M/s still had its compiler threads confined, which overstates its step. `-XX:-UseInterpreter` should stop only the pruning of
untaken branches; its one run that finished had 200 s of steal time and says nothing.

A warm-up on private state with default limits would give both, as it does for [the load](load-cost.md). It is not built for nodes.
