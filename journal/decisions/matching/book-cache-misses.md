# Cache misses of the book, wide books, and the cost of a report

## Problem

The book and the reports cost about 800 ns a request over three replicas, and the goal was half of that. **It is missed for the book:**
`open` and `quoting` gained nothing, and a shard with wide books gained 8 to 17%. Reports cost about half in two runs of three.

## Method

`ShardBenchmark` with entries of 64 and a node's JVM options. Several builds alternate in one JVM every 50,000 requests, and 1 MB of a 64 MB ring
is written between two rounds of entries. That gave the same hot spots as the cluster's profile. Times are thread CPU time, on a machine with a load
of 25 to 190. **Two copies of one build differ by up to 13%.** So single changes were profiled, one JVM each. Their *score* is the book's samples
for 1,000 other samples of `applyBatch`. Unchanged code scored 601 and 670 on `open`, and 1,615 and 1,654 on wide books.

## What the releases added to a plain order

`open`, the whole state machine, the mean of two copies of each build.

| Build | Run 1 | Run 2 |
|---|---|---|
| 0.2.0 (`0979fb3c`) | 1 | 1 |
| 0.3.0 (`0889f176`) | 1.05 | 1.02 |
| With cluster version 5's fixes (`47c11974`) | 1.09 | 1.07 |

In the last build, the engine, admission and every check for a rare feature together have 4.6% of the samples of `applyBatch`, and `Trade` with its
recorder 1.4%. That bounds the gain of a separate path for plain orders, which would repeat rules, so none was built.

## Cache misses on `open`

About two thirds of the book's samples are at loads: the next order of a queue (5% of `applyBatch`), the index's recent entries (5%) and segments (3%), book
headers (3%), levels (2%) and the free list (2%). The variants are in `98d3ae84`.

| Change | Score | Verdict |
|---|---|---|
| A stack of free records before the linked list | 633 | Dropped |
| Reading all 64 cache lines of recent entries before a window | 658 | Dropped: the index fell by 66, and the preloader rose by 38 |
| Loading references, book objects and headers in three loops | 661 | Dropped |
| Preloading as many orders of each queue as the window's quantities will take | 647 | Dropped: matching fell by 69, and the preloader rose by 54 |
| All four | 604 | Within the spread of unchanged code |
| The first two again, with the changes below (`57bab4b7`) | 637 | Dropped |

**Wrong guess:** that a miss which overlaps others is almost free. Even a sequential read cost about 16 ns a line, so preloading mostly moves the cost.
Only a layout with fewer lines can gain. By our count, a window of 64 requests touches about 300.

## Wide books

`WIDE_BOOKS` has prices over thousands of ticks. Its trees had about a fifth of the samples. Each row adds one change; the variants are in `4b0c90cf`.

| Change | Score without index and preloader | Verdict |
|---|---|---|
| None | 1,134, 1,116 | |
| The stack of free records | 1,183 | Dropped |
| Windows of up to 4,096 ticks, not 1,024 | 1,043 | Kept. It takes up to 131 KB in a book with over 256 far levels, and 768 B more in each book. |
| A sweep preloads the queues of 16 levels together | 1,011 | Kept; alone it is within the noise |
| Nodes of 16 entries, not 64 | 1,007 | Dropped |
| Instead, a node is searched in strides of 8 | 969 | Kept; alone it is within the noise |

| Flow | Time of the whole state machine with the kept changes, each pair |
|---|---|
| `WIDE_BOOKS` | 0.92, 0.83, 0.87 |
| `DEEP_SWEEPS` | 0.91, 0.99 |
| `OPEN` | 0.99, 1.03 |
| `QUOTING` | 1.06, 1.02, 0.98, 1.01 |

The book alone with `QUOTING` on one instrument took 76 ± 11 ns before and 71 ± 8 after, and exchange-core 127 ± 17 and 145 ± 62. A factor of two is not shown.

## Reports

Each feed had its own buffer, which a shard used once for each entry. A loop's shards now share one for each link, and a topic that no link selects needs
no route. The two were not measured apart. These are samples in the cluster at 1.0 to 1.2M/s, relative to those of the order store, index and preloader:

| Build | All of a report | Route | Encoding |
|---|---|---|---|
| Before, two runs | 0.44, 0.39 | 0.13, 0.10 | 0.23, 0.21 |
| After, two runs | 0.39, 0.20 | 0.07, 0.04 | 0.23, 0.10 |
| With the faster encoding below | 0.22 | 0.05 | 0.09 |

Routing gained in every run. The first run shows no gain from the buffer, and we did not find why. The later two were at 1.0M/s, and include other changes of the shard.

With warm caches, `PackedReport.writeReport` took 20.8, 22.1 and 22.9 ns. With a fixed position for each width it takes 18.2, 17.2 and 19.9.

## Deoptimization

In one profile, the C1 code of `RequestAdmission.applyRequest` had 3% of the loops' samples. The JVM's log of the next run showed that all three nodes discard the
order path twice or more in a burst, for up to 0.5 s each time. One cause was the limit check of the counted loop in `PriceLevels.findIndexBelow`, which no longer has a constant
step; one later run had no trap there. Others remain: `EventLog.isBacklogged`, `DuplicateDetector.findId`, `RequestAdmission.advanceStream`, and a second class of `ReportSink` in `ReportGenerator`.

## Not tried

- Indexing an order only once it has outlived a ring buffer of new orders, while cancels are rare. It would save about 30 of the 300 lines.
- All book headers of a shard in one aligned array, which would save about 60.
- Encoding a report without `ExecutionReport`. The generator's own code has under a tenth of a report's samples.

## A later attempt

Each variant ran against its base in one JVM on a Xeon, in alternating slices. None was kept or committed.

| Variant | Flow | Time |
|---|---|---|
| An index of up to 8,192 slots bypasses its recent entries and buffers | The book alone, `QUOTING`, one instrument | 0.94, 1.01 |
| A pool of one page skips the page table | The same | 0.97 |
| Both | The same | 0.98 |
| A small store is preloaded too, unless one instrument has the requests | A loop's shards, `ALL_FIRMS` | 1.02 |
| The same, without the second order of each queue | The same | 1.08 |

In the first of these runs, the unchanged book took 129 ns for a command and exchange-core 298. In separate JVMs they took 118 to 137 and 180 to 270.

A snapshot sorted the first order of each queue as a boxed handle, and each comparison read two records. Wide books have hundreds of thousands of queues, and that
sort was about 4% of the samples outside the loops. It now sorts primitive keys; the gain was not measured alone.
