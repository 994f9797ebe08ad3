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
