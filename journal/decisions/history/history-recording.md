# The CPU time of recording history

## The problem

In a profile of `open` at 3M/s (`c65f4d68`), applying a request took about 650 ns on each replica. The goal was to halve
the share of recording, with the same stored bytes.

**The goal was missed.** By the benchmark's profiles, the kept changes remove about 4% of the apply time, an eighth of recording.
Two redesigns of the largest part, splitting rows into columns, gained nothing.

Percent of the samples in `ShardState.applyRequests`, one profile each:

| Part | 32 cores, before | Benchmark, before | Benchmark, after | 8 cores, before | 8 cores, after |
|---|---|---|---|---|---|
| Appending rows | 2.3 | 1.9 | 2.0 | 2.5 | 1.9 |
| Splitting rows (unchanged) | 11.4 | 12.4 | 12.8 | 13.1 | 15.5 |
| Packing columns | 9.1 | 9.3 | 7.8 | 8.9 | 7.3 |
| Closing spans | 4.3 | 3.1 | 2.0 | 4.1 | 1.8 |
| Noting a request's ID | 3.4 | 4.5 | 5.2 | 2.5 | 3.7 |
| Waking the writer | 0.9 | 1.4 | 0.7 | 1.4 | 0.6 |
| Block numbers | 0.9 | 0.9 | below 0.4 | 0.7 | 0.3 |
| Reports (unchanged) | 5.8 | 2.9 | 5.0 | 4.2 | 4.6 |

The benchmark is `ShardBenchmark` with `OPEN`. The 8-core cluster had 12 shards at 400k/s and gave only 2,000 samples, and its
second build also has that day's changes to the book.

## Roofline

A request has about 16 values. Storing, ranging and packing one takes about 15 scalar instructions, and the lookups of its
instrument, firm and linked orders about 150 for a request. That estimate is 400 instructions, or 30 ns at four a cycle.
The measured 150 ns also hold cache misses, branch mispredictions and the fixed cost of about 100 short columns a block.
C2 vectorizes ranges and divisions, but not bit packing, which combines neighbouring values.

## Measuring

Runs of one build in `ShardBenchmark` took 508 to 595 ns, and of another 571 to 818 ns. `BlockCodecBenchmark` subtracts two
such times, and printed negative costs. `BuildComparison` therefore alternates builds in one JVM every 100,000 requests. Even
there, two copies of one build had ratios of 0.87 to 1.19 while four JVMs ran. Shares of a profile repeated best, so they
decided. None of these methods resolves 1%.

## Options

Shares are of the benchmark's apply time. Ratios are from `BuildComparison` against `c65f4d68`, for `OPEN` unless stated.

| Option | Result | Verdict |
|---|---|---|
| Two passes over a column instead of four: the range, then groups of eight with a bitmap of outliers (`73748988`) | 9.3% to 7.8% | Kept |
| A bitmap of the counters that a span changed, instead of a scan of 640 KB (`91eff4ea`) | Spans 3.1% to 1.6%, but noting IDs 4.5% to 7.0%. With the row above: 0.99, 1.02, 0.98. | Replaced |
| A list of those counters, sorted when the span closes (`4207f7e1`) | Spans 3.1% to 2.0%, noting IDs 4.5% to 5.2% | Kept, for the shorter step |
| Wake the writer for 32 blocks instead of 8 (`418e0c93`) | 1.4% to 0.7% | Kept |
| Compare an event's sequence with the block's end (`418e0c93`) | About 0.5% less | Kept |
| Compare and overwrite a firm's highest text ID in its record (`91eff4ea`) | `TEXT_IDS`: 5.4% to 4.1% and 4.6% | Kept |
| Copy text IDs as five words (`775e0b5f`) | `TEXT_IDS`: rows 4.2% to 3.2%, on top of `e7731b0e`; suffixes unchanged | Kept |
| Write columns while recording, without rows (`85ed86d2`) | Appending, splitting and packing 22.7% to 26.4%. Ratios 0.99, 1.09, 1.00, where rows had 0.88, 0.91, 0.97. | Removed |
| The same, with a bitmap that rules out links (`67914777`) | 25.1%; 0.92, 1.05, 1.11 | Removed |
| Rows of one size, split in eight passes without unpredictable branches (`e7731b0e`) | Splitting and packing 20.7% to 19.1%, but appending 2.0% to 3.5%. Ratios 0.84, 0.90, 0.99, where one pass had 0.84, 0.84, 0.99. | Removed |
| One cached route for order events while no link selects any (`a49e0c8d`) | Route lookups 1.5% and 1.3% on 8 cores, about 30 samples each | Removed |

`e7731b0e` was measured before a rebase, and does not build at that hash.

The kept changes together, without `775e0b5f`. Each run also timed a second copy of the old build:

| Traffic | Ratio | The old build's second copy |
|---|---|---|
| `OPEN` | 0.95, 0.93, 0.91 | 0.99, 1.11, 0.97 |
| `QUOTING` | 0.89, 0.91, 0.97 | 1.01, 0.94, 0.95 |
| `RANDOM_IDS` | 0.87, 0.96, 0.88 | 1.01, 0.87, 1.19 |
| `TEXT_IDS` | 1.06, 0.86, and 0.91 in a run without the copy | 1.10, 0.95 |

A span closes every 22,000 requests or so. From the shares, that step fell from about 600 µs to about 270 µs. It was not timed.

`ColumnPackerTest` and `PackedBlockTest` pin checksums of the earlier packer's output, and `BlockCodecBenchmark` fails if it
packs a stored block differently.

## Text IDs

In `text-ids` at 2.3M/s, a request took about 1,000 ns to apply. The difference from `open`, in ns, from one profile each:

| Part | `open` | `text-ids` |
|---|---|---|
| Searches during the apply | 4 | 65 |
| The ended-ID cache | 14 | 70 |
| The cache of the latest requests | 5 | 46 |
| Noting and preloading highest IDs | 39 | 110 |
| Rows, splitting and packing, also of open blocks for searches | 149 | 184 |
| Spans | 28 | 39 |

So retries and late cancels cost more than the text itself. A text counter costs a second cache miss, for its record. Storing
the text in the table would avoid that, but would take 2.5 MB a shard, which a snapshot copies on the loop; this was not built.
Of the background workers' samples, 30% were snapshots, 26% searches, 23% event blocks and 6% index runs.

## Wrong guesses

- I expected direct columns to win, because the book's control flow has already resolved their branches. But a shard's own
  tables leave the cache between two of its entries: finding a linked order rose from 1.5% to 8%. A table that a thread's shards
  share and use for a whole block stays in it.
- I took a 5 KB bitmap for cache-resident, and landed it before reading its measurement.
- I blamed mispredictions for the split's time. Removing them added about as many instructions as it saved cycles.
- I expected fused passes to save 40% of packing. They saved 16%. The samples that choose a width decide the bytes, and so must stay.

## What is left

Halving needs a format that does less: fewer columns, no sampled widths and no link table. It would need a new cluster version and
more disk, and was not built. Generating reports in one pass for an entry was not built either.
