# Relative IDs in the log and the spans, and what limits uniform firms

## Problem

At 3M/s, `all-firms` had a p99 of 268 ms and wrote 163 B for a request. That is 490 MB/s, where the disk [slows down](../performance/three-million.md).
A quarter of its firms use text IDs of 20 characters, which the log stored whole. So did the spans, which have a row for most requests when firms are uniform.

**The bytes fell by about a sixth, for 2 to 4% more time in a shard with text IDs. The latency did not improve, and `open` gained under 1 B.**

## Changes

`ShardBenchmark`, bytes for a request on one replica. They repeat within 0.15 B over three seeds; `OPEN` ran once.

| Change | `ALL_FIRMS` | `TEXT_IDS` | `OPEN` |
|---|---|---|---|
| A row omits the prefix of its stream's previous text ID (`84166747`) | 16.8 to 12.9 | 30.2 to 16.8 | 9.9, unchanged |
| A span's row refers to the previous row, in groups of 32 (`2905e58b`) | 2.8 to 1.6 | 2.7 to 1.2 | 0.86 to 0.75 |

A search of a page with 820 rows takes 0.5 µs instead of 10, in three runs with warm caches, because it decodes one group.

The base in the log is the stream's and not the entry's previous text, so that each client may have its own prefix. A span's gain does depend on neighbouring firms
having similar IDs, as the load generator's have, and as dates and timestamps do. Unrelated IDs take what they took, plus up to a bit for a row and 5 B for a group.

The price, as the time of the whole shard in `BuildComparison`, both changes together:

| Codec | `ALL_FIRMS` | `TEXT_IDS` | `OPEN` |
|---|---|---|---|
| Copying the suffix into a byte array | 1.06 | 1.09 | 1.01 |
| **Merging whole words** (`e1551364`) | 1.08, 1.00, 1.03 | 1.04, 1.02, 1.04 | |

With warm caches the second reads an ID as quickly as a whole text. What remains is one more cache line for a stream, 0.9% of `ALL_FIRMS`. The benchmark has no sockets
and no log, which carry fewer bytes.

## On 32 cores

`all-firms` at 3M/s for 20 s on the EPYC, one profiled run each, with the first codec. Both were verified and refused nothing.

| | Steal, s | Written, B | Shards' logs, B | A node's spans, MB | Ack p99 | Settlement p99 |
|---|---|---|---|---|---|---|
| Before | 117 | 176 | 63 | 325 | 3,211 | 3,031 |
| After | 54 | 134 | 44 | 189 | 276 | 623 |

The first host was disturbed and its log grew, so the pair says nothing about latency, and overstates the saving. An earlier quiet run wrote 163 B.
The benchmark's figures explain 15 of the 29 B between that one and the new.

## What stands in the way

The 15 matching loops worked for 13.4 to 14.1 cores in every slice of 2 s from about the fifth second, where the profile began, and no frame's share moved by more than 1.1 points between slices. So the flow
is at the loops' capacity. Their work, in percent:

| Sockets and TLS | The book | Rising IDs, with 4 for spans | The leader's admission | Packing blocks | Decoding rows |
|---|---|---|---|---|---|
| About 16 | About 13 in cache misses | 11 | 13 | 7 | 4 |

Three replicas must apply a request in 5 µs of loop time, with the leader's and the sockets' work, and take about 4.6. `wide-books` took 4.2, and had a p99 of 116:
82 to 288 ms from the second to the sixth second, and 11 to 28 afterwards. Its profile misses most of those seconds.

## Preloading small stores

The books of `all-firms` are too small for the preloader, yet a resting order waits long enough to leave the caches. Five variants took turns every 101 windows of a shard, each under its own stack frame,
in three JVMs on a busy Xeon. The figures are the samples of applying a window, without packing and ID flushes, relative to no preloading. Their sampling error is about 3%.

| Preloaded | Ratios |
|---|---|
| Everything, as in a large store | 1.02, 0.99, 1.03 |
| Only each request's book and headers | 0.97, 0.97, 0.92 |
| Also the first order of the opposite side | 1.01, 0.97, 0.94 |
| Also its successor and text | 1.00, 0.99, 0.95 |

None was kept. The best is worth about 1% of a loop, a cluster's followers apply in batches that keep the books cached, and a shard with one hot instrument would pay for nothing.
They were not run on the EPYC.

## Not built

| Option | Bound | Why not |
|---|---|---|
| The ledger writes its rows once | 16 B of `all-firms`, and 9 of `open` | It needs a [second way to acknowledge and recover](../settlement/packed-rows.md), and `open` would still write about 95 B |
| A write-ahead log without padding | About 2 B, by arithmetic on 900 syncs a second | A torn write could [destroy acknowledged records](../storage/write-ahead-log.md) |
| Rows without an ID for a firm with one block in a span | About 3 B, and part of the spans' 4% | Each probe of an old retry would also read a block |

## Wrong guesses

- That evenly loaded shards rotate their ID tables or take their snapshots at the same time, and so cause the slow seconds. The workers' time stayed at 0.6 to 1.2 cores.
- That 16 CPUs could show the mechanism. The profile there was of nodes that were still compiling, and both runs fell seconds behind.
