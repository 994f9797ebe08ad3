# The size of the retry cache

## Problem

Since the [caches shrink to fit the heap](../../bugs/matching/one-heap-budget.md), one run had answered retries at half the rate of 0.4.0 with a heap of 1 GiB.
The streams of a storm each cover its whole range of blocks. So a cache that is a little too small drops each block before the next stream needs it, and loads it again.

A throwaway harness replayed 500,000 retries in 256 streams at a new leader of one shard, with admission and applying. With five loops, a heap of 1 GiB leaves each loop's caches 64 MiB.
0.4.0 had no such limit. Figures are µs of CPU time for a retry, on the loop and its workers together, on a busy machine.

| Build | Limit | Rising numbers | Text | Heap of the caches without a limit, MiB |
|---|---|---|---|---|
| `f1030364` | None | 1.8 | 1.9 | 41 and 59 |
| `f1030364` | 64 MiB | 6.5, 9.1, 5.9 | 11.3, 9.9, 9.7 | |
| Both changes below | 64 MiB | 2.2, 1.8, 1.3 | 2.0, 2.0, 1.9 | 26 and 44 |
| The same | 32 MiB | 8.2 | | |
| The same | 16 MiB | 10.7 | | |

## Options

| Option | Verdict |
|---|---|
| A slot of one word instead of two, and a table that fills to three quarters instead of half | Chosen. 11 to 21 B for a request instead of 32 to 64. The slot has 32 bits of the hash; the key is compared anyway. |
| Borrow what the ended and unused IDs leave of four fifths of the limit | Chosen. The cache had two fifths, while a storm adds no IDs. It returns them at the next health check. |
| A block in the older generation counts as loaded | Chosen. A storm that spanned both generations loaded it again, which dropped another. |
| Keep each request's result from the start, in a compact table | Not built. Every request of every leader would pay about 100 ns for it, as under [retention](../matching/retry-costs.md), where loading costs 0.7 µs only for a retry. |

The first change alone gives the last column. The times were not measured apart.

## Open

A storm that exceeds the cache still costs five times as much for each retry. That is under half of a search.
