# Buffers that survive a collection

## Problem

`open` at 3M/s had a p99 of 9 to 10 ms, and matching nodes paused for 10 to 25 ms about every 10 s. A young collection
copies what is alive, so allocation alone decides only how often it pauses.

The machine was busy, so I ran 12 shards at 560,000 requests/s, which gives a shard the rate that it has among 64 at 3M/s. At `42491952`, a
collection late in the burst copied 14 to 18 MB. By their sizes, about half was the cache of event blocks, and much of the rest the fills of the
unsettled epochs on leaders. Neither grows. Both were replaced with new arrays several times between two collections.

## Options

| Option | Verdict |
|---|---|
| Append blocks to immutable arrays of 1 MiB, which G1 never copies | Not built. Such arrays count as old data, and had already started a marking cycle in the log. They would add about 40 MB/s at 3M/s. |
| A ring that only the loop reads | Not built. Each search for a rising ID would copy up to 64 blocks on the loop. |
| A ring whose readers validate what they have copied | Not built. A reader that loses must read the file, which a loop may not. |
| Reuse a block's buffer unless a reader has ever captured the block | Chosen. Only the loop sets and tests that flag. The writer needs none, since a block leaves the cache only after its write. |
| Count the open leases of a sealed delta | Chosen. The count is atomic, because the shard may move to another loop before the worker finishes. |

A block's buffer has an eighth of slack, so the estimate of a shard's caches rose by 128 KiB. That is computed, not measured.

## Result

Allocation of a matching node in seconds 10 to 18 of the burst, and the bytes that a collection at their end copied. The runs alternated, with a
load average of 100 to 210. Every run refused requests, so their latencies and the lengths of their pauses say nothing.

| MB, mean of three nodes | `17d3fcfe`, three runs | With the changes, three runs |
|---|---|---|
| Event blocks | 65, 57, 48 | 5, 4, 13 |
| Fills of epochs | 43, 27, 20 | 10, 20, 27 |
| Spans, built in reused buffers | 22, 17, 22 | 10, 8, 12 |
| Netting, with a reused sorting array | 14, 13, 12 | 10, 6, 15 |
| All allocation | 325, 280, 246 | 182, 180, 355 |
| Copied | 27, 15, 10 | 17, 13, 30 |
| The run's p99, in s | 8.1, 1.6, 1.5 | 0.7, 1.8, 3.3 |

So these runs show the gain in blocks and spans, but none in the bytes copied, which follow the backlog. In the last run, `InFlightKeys`, `LatestRequests`
and the rows of shards that counted as hot while they caught up allocated 100 MB.

One earlier pair of runs, the first at `42491952`, refused nothing, and had p99s of 0.33 and 0.10 s. Its node allocated 829 and then 515 MB in 20 s. Collections 8 s after
another copied 17.1 and 16.7 MB before, and 6.5 and 6.1 MB after. The copies of snapshots' record pools took 92 and then 62 MB, and their
encoding 48 and then 43 MB, which is within the noise.

The goal of a third of the allocation is missed, and nothing was measured at 3M/s.

## Wrong guesses

- I expected the steady state to cause the longest copies. A burst's first collections copy up to 69 MB for 12 shards, with or without reuse. That is state
  which grows once: block buffers (8 to 10 MB), index tables (about 8), fills (4 to 6), ended IDs (2 to 4), and the buffers of sockets, feeds and workers.
- A gateway has little garbage: 5 MB/s here. Its first collection copies 23 MB, of which 17 are the pooled batches, and the next one 6.

## Left as it is

Log pages and the copies for snapshots are too large to be copied, or die at once, as Raft's messages, the scrubber's reads and TLS results do. A hot
shard allocates new rows for each block, which its writer packs and drops.
