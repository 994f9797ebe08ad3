# Packed rows, and the time from a cut to the gateways

## Problem

At the peak, settlement's p99 was 300 ms or more against a target of 150. Each row was written twice on five
replicas, 31 B a request against a budget of 16. The ledger nodes' compilers took more CPU time than their loops.

## Options for the bytes

- **Rows straight into the epoch's file,** with only a closing record in the log. Not built: a restore truncates retained
  files to a snapshot's lengths, so it needs a second way to acknowledge, discard and catch up. It would halve the bytes again.
- **Instruments by ID within a firm** would make the smallest gaps. Rejected: a forced recovery nets old epochs again
  and must reach their hashes, which cover the order by shard and ID.
- **A dictionary of instruments in each chunk** suits any placement, but was estimated at 7% to 50% of a chunk.
- **Chosen:** Golomb codes in the log and the store, with keys that ascend under the default placement. Pages and hashes
  keep the old encoding, and a chunk's first byte tells the two apart.

I expected half the bytes and got 59% to 63%. A random quantity takes about 10 bits, and a gap about 7.

## CPU time

`LedgerLayoutComparison`, old and new at the same moment on a busy machine, one run each, in thread CPU time for each fill:

| | Zipf, 300,000 fills: old | New | Uniform, 1,000,000 fills: old | New |
|---|---|---|---|---|
| Netting on the shard, ns | 114 | 56 | 168 | 66 |
| Leader's netting worker, ns | 46 | 51 | 119 | 93 |
| Check on each replica, ns | 27 | 41 | 48 | 61 |
| Bytes on each replica, in the log and again in the store | 4.85 | 3.07 | 7.89 | 4.62 |

A delta is now ordered by instrument, so the shard needs one counting sort and no sort by firm. Unpacking costs the five
replicas about what that saves. With the check as a second pass over the unpacked rows it was worse, 63 ns against 33.
Reading one firm's nets from the files takes 1.4 times as long for a median firm, and nearly 3 times for the largest.

In one run of `scripts/measure-ledger` at 10M fills/s, with five ledger nodes on 16 CPUs of one machine, the ledger fell behind
after its cold start, caught up at 12M to 14M fills/s, and had a lag of 2 epochs after 20 s.

Later, one loop came to decode, write and sum a row, and a 128-bit sum came to touch its high half only on overflow. For 285,000 Zipf
fills on a busy machine, the check then took 51 and 44 ns for a fill instead of 59 and 60. A quarter of the netter's samples were in its update of a
firm's sum, and I blamed a store whose address depends on that sum. Separate loops without such stores took 74 and 76 ns instead of 72 and 69, and were dropped.

## On 32 cores

`open` at 2.5M/s for 15 s, three runs each in turn, with heavy steal. The new build has the packed rows, the new netting,
the fetch at a shard's first seal report, and higher thresholds of the optimizing compiler on ledger nodes. They were not
run on the cluster one by one.

| | Before | After |
|---|---|---|
| Settlement p99, ms | 2,294, 725, 676 | 467, 422, 346 |
| Log, B a request | 17 to 19 | 10 |
| Store and new log segments, B a request | 26 to 29 | 15 to 16 |
| Ledger loops, cores | 0.76 to 0.87 | 1.18 to 1.20 |
| Compilers and netting worker, cores | 1.15 to 1.26 | 0.41 to 0.45 |

The loops pay for unpacking, and probably for colder code that stays in the first compiler's tier.

## Where the time goes, and a variant that lost

Milliseconds from the cut at 3M/s, as the median of the epochs in each of three runs, from temporary log lines:

| Step | Product | Variant |
|---|---|---|
| Some replica of every shard has reported | 13, 10, 9 | |
| A majority of every shard has | 33, 23, 24 | 28, 23, 28 |
| All deltas have arrived | 26, 20, 19 | 28, 19, 22 |
| The chunks are built | 39, 31, 30 | 43, 35, 41 |
| The first replica has settled | 66, 52, 50 | 65, 51, 57 |
| The last page is sent | 91, 68, 68 | 83, 64, 71 |
| The last gateway loop has delivered | 101, 78, 77 | 92, 74, 83 |
| Settlement p99 | 893, 510, 659 | 381, 307, 504 |

The variant is commit `c9bf5af9`, which the next removes. It proposes chunks in batches while later ones are built, lets the
gateways of a small cluster read from the leader, and delays a large epoch by 25 to 60 ms on followers without readers. I had
guessed that five simultaneous checks on the few free CPUs were the delay. But the leader then took 13 to 18 ms to send all
pages, and the median did not move. Its p99 is lower in each pair, but so was the tail of the majority's reports, which it
does not touch: 82 to 108 ms against 129 to 640, at the 98th percentile.

## Open

The target of 150 ms needs 45 ms from the cut at the p99, and the median is 77. The tail starts with the slowest shard's
seal. After it come 10 ms of building on one thread, 20 to 35 ms to commit and check, and 10 ms of delivery. The next steps are to
build ranges of firms in parallel, and to check a chunk when it arrives and not once it commits.

[A later entry](leader-pipeline.md) takes those steps, and finds that the variant does gain on a quiet host.
