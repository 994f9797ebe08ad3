# Attempts to break drafts, the filter of unused IDs and exchanges of voters

A model that wrote none of the code checked the order path and consensus from `203681f7` to `7d535ce1`. It found no loss and no wrong answer.
The [changed checks](../decisions/testing/changed-checks.md) have their own review.

## Findings

| Finding | Evidence | Outcome |
|---|---|---|
| `UnusedIdFilter` was in no heap budget. Since `da78cb21`, 33 cancels of unsent IDs a second enable it on every replica of a shard. | By reading: eight generations of 2 MiB and a copy of the highest IDs, so over 1 GiB for 64 shards, whose least heap is 576 MiB. No node was run out of memory. | All filters of a node share 1/16 of its heap. Counting them as ID filters was rejected: one firm could then make the venue `busy`. |
| No test failed without the guard for a drafted retry behind outdated verdicts | A planted bug survived | A test and a mutant |
| `VerdictEquivalenceTest` never had two generations of that filter, and had one thread | A planted bug survived | Cases with rising IDs and with real threads. Those fail without the lock of a lent flush, but not if `VerdictWriter` releases requests during screening. |
| A hot shard drains a backlog slowly once it is tens of seconds old | Run 2 had seconds of 48,000 to 90,000/s with a million requests pending, between seconds of 390,000/s and more. Run 4 served 3,000 to 11,000/s for 18 s. | **Open.** In a repeat of run 2, 4 and 1 of 12 stack samples of the two followers' hot loops were in searches while applying, so verdicts were left unresolved. A draft may leave those of any distance so (`canLeaveUnresolved`). That is a guess at the cause, and the earlier build was not compared. |
| Fills arrived late after that backlog | In run 2, the load waited 30 s after its last result | **Open**, and not profiled. None was missing. |

## Runs on real processes

Runs 1, 2 and 4 had 4 shards, 3 event loops on each matching node, and `record` beside the load. One instrument got 80% of the orders. Cancels and replaces were 28%, with all five
schemes of IDs, 2% retries in flight, 0.1 to 0.2% of any age and a storm every 11 s. A node that had drafted was paused, a gateway killed, and then such a node killed.
A temporary log line counted the drafted requests, so those counts are lower bounds. *Small* means entries of 1 KiB, drafts from 8,000/s, 16 cached blocks and 65,536 cached retries.

| Run | Commit, sizes, CPUs | Offered, achieved | Requests, drafted | Result |
|---|---|---|---|---|
| 1 | `7f23dd3e`, small, 14 shared | 80,000/s, 46,000/s | 5.6M, 6.9M with repeats | Verified; no violation in `check`; no difference in `audit` |
| 2 | `7f23dd3e`, default, 16 | 650,000/s, 330,000/s | 29.2M, 7.6M | The same |
| 3 | `7f23dd3e`, small, 14 shared: `fault-test --seed 237489087` with 4 matching nodes, 16 faults, two moves of replicas and day closes | 30,000/s | 4.6M, 3.0M | Passed |
| 4 | `59f8440e` with the budget, small, 16 | 250,000/s, 64,000/s | 5.5M, 4.4M | As run 1, but the load could not send its schedule before its timeout |
| 5, 6 | As run 4, default sizes, 64 shards, no faults, refused requests dropped | 1,900,000/s, 576,000 and 408,000/s | 13.9M and 12.1M, not counted | Verified; no difference in `audit`. Heap histograms, which paused run 6, had the filter's generations on all three nodes. |

The quorums of an exchange, the limit on uploads and the reads from the page cache were only read. No run lost a zone during an exchange.
