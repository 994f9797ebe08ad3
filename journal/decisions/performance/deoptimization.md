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

**A private cluster inside each node** was rejected at first, and [built later](#a-warm-up-in-each-node). It is the training run again, at every start of ten JVMs, and it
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

## A warm-up in each node

With limits of 1, the first three or four seconds of a burst still had a p99 of 30 to 450. So a matching node or gateway now
runs a private cluster in its own process: three matching nodes with six shards, a ledger node, a gateway and the load
generator, over loopback, TLS and real files. The workload has every kind of request and ID. Ten times a second a shard moves,
a leader changes and a loop stalls for 30 ms, or once a second for 450. The stalls give the backlogs of a burst at 100,000 requests/s.

Below, a trap counts once for each compiled method and site. Compilations are those of the optimizing compiler.

### Results

On 32 cores, one run each. The build changed between rows, except between the third and fourth. The first run ended after 3 s,
and counts repeats of a trap. Counts are those of the first node of each role in the first 3 s of the burst, whose start is known to about half a second.

| Warm-up; trap limit of a method | Flow | p99 by second | Traps: matching, gateway, load | Steal |
|---|---|---|---|---|
| Default sizes, short stalls; 100 | `open`, 2.5M/s | 26, 96, 119 | 52, 27, 4 | 45 s |
| Small sizes, long stalls, one allocator; 100 | `open`, 2.5M/s | 13, 24, 44, 13, 20, 12, 15, 13 | 5, 2, 4 | 20 s |
| Also stalls in the load's warm-up; 100 | `open`, 3M/s | 22, 206, 128, 17, 34, 23, 19, 208, 153, 15 | 1, 0, 6 | 26 s |
| The same; **1** | `open`, 3M/s | 12, 47, 28, 12, 15, 18, 24, 24, 16, 18 | 4, 1, 2 | 3 s |
| Final; **1** | `quoting`, 4M/s | 10, 14, 7.5, 7.5, 9.6, 9.6, 7.5, 7.4, 8.5, 10 | 3, 0, 0 | 77 s |

The third run had loop iterations of 82 and 101 ms without a safepoint. Each spike coincided with one trap, in a queue's growth, which a
stall would also cause. The compiler's log was still written synchronously to the busy disk. I did not find the cause. The second
second is often the worst, and it is the one in which `measure-burst` lists all sockets and scrapes every node.

On 8 cores with 12 shards at 400,000/s, one run each. Both sides have the load's new warm-up, and the nodes' rounds were lengthened by half.

| Flow | Nodes' warm-up | p99 of the first 3 s | Matching: traps, compilations | Gateway | Steal |
|---|---|---|---|---|---|
| `open` | No | 35, 49, 18 | 21, 130 | 3, 34 | 3 s |
| | Yes | 19, 37, 17 | 9, 43 | 2, 12 | 9 s |
| `text-ids` | No | 108, 383, 440 | 20, 118 | 15, 65 | 24 s |
| | Yes | 13, 73, 17 | 5, 30 | 0, 7 | 3 s |
| `news` | No | 65, 69, 68 | 37, 167 | 9, 44 | 10 s |
| | Yes | 11, 59, 17 | 7, 40 | 0, 7 | 3 s |

These counts include the second before the step. All three warm runs had a collection of 53 to 110 ms, and one cold run one of 178.
A fourth warm run, of `text-ids`, began with 108, 54 and 15: large arrays had filled its small heaps, which then grew inside a pause.
Two more, after `4358c445`, began with 27, 47, 113 and 80, 24, 33, and still had pauses of 75 to 103 ms. The likely cause is that a warm-up
leaves the young generation at its largest. So small a cluster does not warm up by default. On 32 cores, the matching nodes' pauses stayed within 16 ms, but
those bursts lasted only 8 to 10 s.

**What remains** in a matching node is mostly off the order path: sorts, cold reads on workers, and HTTP decoding. Up to four traps
in a burst are on it, and they differ between runs: the largest log batch, a queue's growth, an oversized ID table. The compilations are of
methods that run once for a block, an epoch or a timer. Ledger nodes do not warm up, and have up to 8 traps at the step.

### Trap limits again

**Wrong guess:** that limits of 1 cost a tenth, which a warm-up would win back. I gave each matching node of one 8-core cluster another
setting, rotated them over three runs, and counted the profile samples under `applyEntry`. In ns per request at 300,000/s; compare within a column of each half:

| Setting | Run 1 | Run 2 | Run 3 | Mean |
|---|---|---|---|---|
| Warm-up, limit of 100 | 826 | 908 | 848 | 861 |
| **Warm-up, limit of 1** | 870 | 890 | 868 | 876 |
| No warm-up, limit of 1 | 874 | 901 | 816 | 864 |
| Warm-up, limit of 100, three other runs | 850 | 888 | 857 | 865 |
| Warm-up, all defaults with type speculation | 854 | 826 | 932 | 871 |
| No warm-up, limit of 100 | 872 | 824 | 829 | 842 |

Except with all defaults, the limit of a bytecode is 1. A method's limit of 1 costs about 2%, and the warm-up's mixed profile 1 to 3%;
both are within the noise. On 32 cores the matching loops were 55% busy with 100, and 51% with 1. So the limits stay at 1, which also
protects a node without a warm-up. A limit of 0 was not measured again. I found no compiler directive that stops the pruning of branches in chosen methods.

### What the warm-up needed

None of these was measured alone; each removed the traps that it names from the log.

- **One allocator.** The metrics port used Netty's default buffer classes. A scrape failed type checks in the socket code, and HotSpot
  recompiles only at the fourth such failure, so an earlier scrape did not prevent it. That was over half of the first run's traps.
- **Small limits,** in `NodeSettings.WARM_UP`. With the defaults, a few seconds reach no lookup on disk and no full request queue.
- **Two clusters in turn.** Closing one caused up to 110 traps in a second. The second round compiles code that has seen them.
- **Stalls in the load's warm-up.** Once the nodes were warm, the load had the most traps on a hot path. Its warm-up now takes up to 4 s instead of 2.
- **Eight spare bytes after received data.** Otherwise a varint at the end of the array takes a branch about once in a burst.

`NmethodSweepActivity=0` should keep HotSpot from unloading the code while a venue is idle. I did not test hours of idleness.

### When it runs

| Option | Verdict |
|---|---|
| Before the node listens | Rejected. It adds 16 s to every outage that a restart ends. |
| Only at a cluster's first start | Rejected. A venue restarts before it opens. |
| **Beside the serving node, until requests arrive** | Chosen. The first 1,000 requests, and those of one 100 ms poll, may share the CPUs with it. |

On 8 cores, a killed matching node listened again after 1.9 s. Under 20,000 requests/s it skipped the warm-up 0.9 s after its start, and the cluster
was ready after 5.4 s. Such a node stays cold: it does not try again in a later lull. On 32 cores the warm-up lasts 16 to 17 s,
and takes 73 s of the compiler threads' time in a matching node and 45 s in a gateway.

Afterwards a node has the same threads and open files as one without it, and 5 MB more live heap. One concurrent collection left 139 deleted files open and
500 MB in use, so it runs two.
