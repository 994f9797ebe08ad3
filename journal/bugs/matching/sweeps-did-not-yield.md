# One order's fills blocked their event loop

**Found by** reading, and shown by an independent test of [hot shards](stalled-loop-stops-hot-shard.md) (a model). **Partly open:** see the last section.

**Symptom.** A market order that swept 2,500,000 orders kept its loop for about 2 s on every replica. The loop's other shards, and their heartbeats, waited.

**Cause.** Only changes that no incoming order causes could suspend a log entry. An order's fills, the cancellations of its band and of its self-trade prevention, and the pricing of an auction ran at once.

**Fix.** Fills and both kinds of cancellation spend an `OrderWorkBudget` of 512, to which each order adds 16. Ordinary orders thus never yield, while many short sweeps in one entry do.
An order that exhausts it suspends the entry, as a mass cancel does. No result, report or stored byte depends on where, so no cluster version does.

- The order has used its ID by then, so it resumes past duplicate detection. A mass cancel uses its ID last instead.
- A partly traded level is published only when the order leaves it, so market data has the same sequences as before.
- Between two fills the order is neither in its book nor ended, and a query would call it filled. Each step of a query, and each page of a book, therefore waits for the order's end.
  If one has waited, the sweep then yields once more, so that successive sweeps cannot starve those reads.
- The watch of a replaced order changes only after the self-trade cancellations, for the same reason.

An auction's pricing reads 16,384 levels of a side in a step, and keeps their running totals. Each price, also those of the exclusion of market buys, then takes logarithmic time instead of another pass.

| Option | Verdict |
|---|---|
| Decide beforehand whether an order is deep | Only a scan knows its number of fills |
| A budget for each entry | Ordinary entries would yield, and copy their remaining rows |
| Price by bisection on the book's own sums | Each sum walks a window of up to 16,384 levels, so books of medium depth would be slower |

**Tests.** `ControlsTest.shouldYieldDuringTheFillsOfOneOrder` was an expected failure. `SuspendedOrderTest` compares results, reports, digests and snapshots of a replica that yields at every fill with one that never does,
and queries a sweeping replace. `MarketResumptionTest` asks for a book during a sweep, and `AuctionPriceTest` prices a deep one. Simulated replicas yield after one or three fills, so those of one shard differ.

**Wrong guess.** The two replicas of that comparison first built their own entries, and their digests differed. A leader ends an entry wherever a search waits, and the digest covers each entry's end.

**Cost.** A sweep takes longer beside a busy shard, [at first ten times as long](sweep-starved-on-busy-loop.md). Queries of its shard wait as long.

`ShardBenchmark` ran with both builds in one JVM, which alternated between them every 100,000 requests. The load average was over 100, where separate runs differed tenfold.
Each row is one JVM, with other seeds for the two builds, and the mean of three times 2,000,000 requests. So a cost below about a tenth is neither shown nor excluded.

| Traffic | CPU time before, after (ns a request) | Allocation before, after (B a request) |
|---|---|---|
| `OPEN` | 276, 245 | 10.0, 7.9 |
| `OPEN` | 213, 213 | 10.1, 9.6 |
| `DEEP_SWEEPS` | 272, 296 | 10.8, 9.9 |
| `DEEP_SWEEPS` | 362, 374 | 11.0, 9.3 |

## What still does not yield

| Work | Linear in | Why it stays |
|---|---|---|
| A [compaction](books-never-shrank.md) | At most 524,288 orders | In steps, the shard would stop for longer and keep both copies for longer, just when the heap is full |
| The checks of an order with self-trade prevention, or of one that reaches orders outside a band | The orders or levels that it reaches, which are only read | Limits and credit call them in the middle of a decision |
| Doubling the buffer of the open epoch's fills | Those fills | Not tried. In a profile of the sweep above, two loops had no other sample for 0.25 s around it. |
| An auction's indication | The crossed levels | It is computed outside the log, so the book would change between two steps |
| Publishing a book at the start and end of an auction; listing its market buys if their value is too large | Its levels; those orders | Not tried |

`OrderStoreTest.shouldMoveABoundedNumberOfOrdersInOneCall` is expected to fail.
