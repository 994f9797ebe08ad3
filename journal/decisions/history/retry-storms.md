# Loading the blocks of a retry storm

## Problem

A storm of 500,000 retries of rising IDs, up to 1.7 s old, stopped a small cluster for 3 s. Workers spent about 32 µs on each retry.
The retry cache loaded a block after two searches had read it. But a leader searches one stream after another, and each stream's retries
cover the storm's whole range. Hundreds of searches were under way before a block's second miss, its loading queued behind them, and the
event loop tracked the misses of only 256 blocks.

## Options

| Option | Verdict |
|---|---|
| Read ahead from a loaded block, in doubling steps | Not built: searches do not arrive in the order of blocks |
| Load everything from the oldest retry to the head | Not built: one retry of any age would load the whole history |
| Take the blocks of the last 16 searches as a sample, and load their range if that costs less than the waiting searches | Chosen |

Loading precedes searching. A shard has at most 8 tasks of searches on workers instead of 32, and a search that holds a stream now waits for those too, ahead of
the prefetched ones. The rule of two misses remains for small storms.

## Measurements

`open` at 300,000/s for 20 s with such a storm every 5 s, on 16 shards and 12 CPUs of a loaded machine. Every run was verified. In the first pair, the JIT compilers
took over 3 cores, and the second build also had the block format of cluster version 5. The other two pairs differ only in this change.

| Pair | Refused, before / after | p50, ms | p99, ms | Cores for lookups |
|---|---|---|---|---|
| 1 | 377,106 / 2,096 | 42 / 26 | 4,850 / 2,015 | 0.92 / 0.27 |
| 2 | 39,470 / 5,757 | 32 / 122 | 7,897 / 3,015 | 1.32 / 0.41 |
| 3 | 3,296 / 795 | 33 / 11 | 2,802 / 1,352 | 0.40 / 0.24 |

By itself, in `ShardHistoryTest`, the rule cuts a storm over 1,000 small blocks from 4,000 tasks to under 2,200, of which 2,000 load the blocks.

## Open

- A storm still delays orders by 1 to 3 s on that cluster. The loop takes about 1 µs to add a request to the retry cache and 1.4 µs to find it. Neither overlaps its cache misses.
- Searches are still 63% of the workers' time, and loading 34%.
- A retry of any age still costs a worker about 40 µs.
