# The bytes of background writes

## The problem

After [packed blocks](../history/packed-blocks.md), matching nodes wrote 82 B for each request in the background and kept about 47.
With the ledger's 24 B that was 105, against a goal of 80. Snapshots were the suspect.

Listing a node's files showed otherwise. Its 64 snapshots total about 56 MB, which is 7 to 8 B on three replicas for
each cycle of the log. But the write-ahead log of a new node grew to 561 MiB during the burst, and **each new segment was
written twice**: with zeros, and then with entries. That happens once in a node's life, and it dominates a burst of 15 s.

## Options

`open` at 2M/s on 32 cores, one run each, with 25 to 95 s of steal time. Bytes for each request over all nodes:

| Build | Burst | Matching | Ledger | Sum |
|---|---|---|---|---|
| Before | 15 s | 94 | 28 | 122 |
| Log pre-written once it has traffic, and snapshots by cost | 15 s | 59 | 28 | 87 |
| The same | 40 s | 59 | 22 | 81 |

| Option | Result |
|---|---|
| Once three segments are live, pre-write one for every two groups | Chosen. The bytes move before the burst; they are not saved. An idle node or one with few groups keeps two spares. The effect on latency was not separated from the noise. |
| Snapshot the replica with the highest log length × age / state length (`de9fd744`) | Removed. Alone, on 16 shards at 400k/s for 50 s: 76.2 MB of snapshots on one node against 78.0 MB, or 3.8 against 3.9 B. The build without it was not run on 64 shards. |
| Twice the log for each loop, and twice the budget | Not built. It would save about 4 B, and double the entries in the heap and the replay. |
| Sync background files every 512 KiB instead of 2 MiB | Dropped. The mean log sync was 4.8 against 2.4 ms in one noisy pair, and its run collapsed. |

The ledger stores about 18 B. The rest is its own log's growth to about 130 MiB, which a longer burst dilutes.

## A cheaper packer

`BlockCodecBenchmark` on 4 shards of `open`, three to six processes each. Packing took 83 to 147 ns for each request
before any change, mostly 122 to 147, so a gain below a tenth could not be seen. None was kept or committed.

| Variant of `ColumnPacker` | ns | Bytes |
|---|---|---|
| One chain for the minimum, which the compiler can vectorize | 135 to 141 | 17.5 |
| Test four values at once for patches | 139 to 161 | 17.5 |
| Find patches through a mask of 64 values | 115 to 146 | 17.5 |
| Skip the minimum and the subtraction if an early value is 0 | 109 to 170 | 17.5 |
| The first, third and fourth together | 157 to 182 | 17.5 |
| One level of patches | 122 to 148 | 17.6 |
| No patches | 92 to 101 | 31.0 |

Splitting rows into columns is 58% of the packer and packing the columns 42%, each with a flat profile.

## Reports

Reports were 6.0% of a matching loop at 2M/s: 1.7 for the first route lookup, 0.7 for the second, 1.8 for the holder and
1.8 for the encoding. Removing the holder and the second lookup could gain 2.5% at most, and was not built. Lookups that
capture a block before the writer has packed it took another 2.8%, because the loop then packs it.

## Wrong guesses

- Snapshots were not the excess, and neither were the hottest shard's: I expected their order to save a third of them.
- I expected shorter background syncs to shorten the log's.
