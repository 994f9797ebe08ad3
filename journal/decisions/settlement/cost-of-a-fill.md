# The CPU time of a fill in settlement

## Problem

On one 32-core machine, 26 loops poll and one CPU writes logs. Five ledger nodes, all workers and all compilers share the other five.
With `all-firms` at 3M/s, where nearly every fill has its own firm and instrument, the ledger nodes alone took 2.7 of them, and 0.8 of that was
their optimizing compilers. In the first 10 s of `open` those compilers took 1.1. Settlement fell up to 16 epochs behind.

## Netting and checking

One thread of a 2.1 GHz Xeon, 280,000 fills in an epoch, 64 deltas and 15 netters. Figures are nanoseconds of thread CPU time for a fill, the
lower third of 80 passes; both builds ran within a minute. Other pairs were up to 12% faster on both sides.

| Step | Zipf: before | After | Uniform: before | After |
|---|---|---|---|---|
| Netting on the shard | 108 | 83 | 151 | 101 |
| Folding on the leader, on one worker | 33 | 0.3 | 63 | 0.2 |
| Summing, sorting and packing, on three workers | 50 | 67 | 77 | 102 |
| Checking and hashing, on each of five replicas | 63 | 40 | 100 | 59 |
| All, with five replicas | 504 | 350 | 789 | 496 |
| Bytes of a delta | 10.3 | 11.9 | 21.0 | 20.0 |

- **A row has a position and its cash.** The shard netted cash and positions in two passes over a table of 512 KB, and drained both.
- **The shard groups rows by firm, with fields of one width.** The leader reads them in place, in its partitions. It no longer decodes
  and copies each delta on the one netting worker, and a disputed range now costs one fetch instead of all.
- **The check's inner loop has no call.** Its rare cases called other methods, so the compiler kept the reader's and the writer's state in memory.
  Writing straight into the output and dividing by multiplication gave 81 to 71 ns for the uniform check. The loop without calls, with a table of the keys'
  varints and with the digest summed by instrument, gave 50.

**Wrong guess:** that the netter waited for the comparison of a row's key, through which each row depended on the one before. Offsets that
rise from delta to delta removed that chain, and the time stayed the same. They were kept because they are simpler to reason about.

**Not built:** runs of fixed-width fields instead of Golomb codes. By counting instructions they would save 90 ns more, and add about a tenth to the
bytes, which the disk cannot spare.

## The rest of a ledger node

- **A warm-up.** The warm-up of the other roles would compile the whole order path in five more processes. So a ledger node runs a private ledger of three
  nodes against mock shards for 11 s: first with large epochs, and then with 120 small ones a second.
- **One write for an epoch's blocks.** Each block of 8 KiB was a task with two system calls, about 150 times in an epoch.
- **Pages.** Six pages of a sixth of the firms each took 8.2 and 9.0 ms with Zipf firms, and 10.4 and 10.6 with uniform ones. Reading a group's firm and cash with one
  load gave 7.4, 7.5, 8.9 and 9.0. An index of each chunk's groups might save 5 ms more, and was not built.

## On 32 cores

`all-firms` at 3M/s for 15 and 14 s on an EPYC host, one run each. The first was profiled, and the second includes other changes of the order path.
The changes above were not run on the cluster one by one.

| | `203681f7` | `4c44190f` |
|---|---|---|
| Steal, s | 39 | 32 |
| Cores of the ledger nodes | 2.7 | 1.6 |
| Of them, compilers, collectors and the leader's workers | 1.33 | 0.55 |
| Highest lag, epochs | 16 | 7 |
| Settlement p99, ms | 1,958 | 713 |
| Acknowledgement p99, ms | 307 | 524 |

The matching loops were then 87% busy. Some fell behind from the third to the eighth second, and settlement waited for their seals. In the later seconds the
acknowledgement p99 was 25 to 34 ms, and the last page left at most 158 ms after its cut.

**Wrong guess:** that the five replicas, which write an epoch at the same instant, delay the shards' log syncs. In `open`, the mean round trip to a shard was
6.8 ms just after a cut and 5.8 at its lowest. In `all-firms` it did not depend on the cut.

## The time from a cut to the last page

`open` at 3M/s on an EPYC host, with temporary timestamps on the ledger's leader. Times are milliseconds from the cut, as the median and the 90th percentile.
The second run has all that `83b9ba00` had, and a goal of 5 ms for the pauses of ledger nodes.

| | `4c44190f`, 14 s, 64 s of steal | Later, 26 s, 38 s of steal |
|---|---|---|
| Every shard has reported | 8/23 | 4/7 |
| All deltas have arrived | 22/43 | 12/19 |
| The chunks are packed | 37/64 | 21/31 |
| The epoch has settled | 45/78 | 26/37 |
| The last page is sent | 51/93 | 32/43 |
| The leader's pauses | 9 to 23, every 3 s | 2 to 8, twice a second |
| Settlement p99 | 209 | 154 |

The pauses' lengths are the goal's gain; their sum rose from 2 to 6 ms in each second. The rest is not attributed, since the hosts and the order path differ too.

In the second run, four variants alternated every 1.5 s, for 52 epochs each. Its p99 is therefore that of their mixture. None was kept: their medians are within the noise,
five epochs decide each 90th percentile, and the last two take time from threads for which orders wait.

| Variant | Last page |
|---|---|
| The product | 32/47 |
| Scheduler slices of 0.3 ms for the netters and the ledger's loops and workers | 33/40 |
| The same, and nice 10 for background workers | 30/36 |
| Deltas of up to 9,000 fills are netted on the shard's loop | 31/36 |

## Open

- The target of 150 ms is missed by a little. The first four seconds of a burst still have the slowest epochs, of 56 to 96 ms. The variants above deserve longer runs.
- The rows are still written twice: 9 B a request in the log, and 10 in the store.
