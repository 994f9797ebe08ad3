# The cost of the event log

## The problem

The event log took about 670 of the 9,300 ns that a request of `open` costs over all processes, and its workers most of another 400.
History and snapshots wrote 63 to 79 B for a request, of which 47 were kept. The budgets were 450 ns for all of history on the loops, and 24 B.

**Both budgets were missed.** The bytes fell to about 51 without the log's pre-written segments, and a hot shard's loop is relieved of packing. The total CPU time of
recording did not fall: a new block format gained too little, and was removed.

Cluster figures are single runs of `scripts/measure-cost open --rate 1200000` on 16 CPUs, beside builds on the others. Ratios are from
`BuildComparison` on the same busy machine, where two copies of one build differ by up to 19%.

## Where the bytes went

A throwaway counter in `LocalFile.write` summed the writes by file name. Bytes for a request on one node, with the filling of the books:

| Files | Before | After |
|---|---|---|
| Event blocks and their index | 13.1 | 13.1 |
| ID runs | 1.5 | 1.5 |
| Spans | 0.8 | 1.0 |
| Snapshots | 7.8 | 1.6 |
| Three replicas | 70 | 51 |

The first run was overloaded and took 27 s instead of 16, which adds snapshots that are due by age.
The kernel's count for the worker threads exceeded the counter's by 0.4%, so neither partial pages nor the file system's journal matter.
The unexplained bytes were snapshots. A short run also counts the write-ahead log's 512 MiB of zeros, as far as they are not written before its burst:
`measure-cost` printed 61 and 90 B for the two runs after the changes.

| Change | Result by itself |
|---|---|
| Resting orders, firms' IDs and the recent table are packed by column | After 12M requests on 16 shards, a snapshot of `OPEN` has 609 KB instead of 982, and encodes in 3.3 ms instead of 4.5. One of `TEXT_IDS` has 1,703 instead of 2,093. |
| Text IDs omit the prefix of the previous one | `TEXT_IDS`: 1,001 KB, in 7.1 ms against 6.3 for varints |
| The lower log bound applies after 20 s instead of 10 | Not separated from the next row. By their bytes and sizes, a third as many snapshots. |
| Log entries shrank, and `snapshotLogBytes` stayed at 64 MiB | A restart at peak replays about 1.6 times as many requests. It was not timed. |
| Two writes for 32 blocks instead of 64, and aligned write-backs | **No gain was demonstrated.** Appending events had 29% of the workers' samples before, and 19% and 43% in two runs after, as the snapshots' share changed. |

What remains of the workers' system time is ext4's work for each page and each extent.

## A block format without rows and columns

`d520f51c` codes each event into bit streams while it is recorded. Values have exponential Golomb codes whose order follows their recent widths.
An order is linked if its sequence is in the block, without a table, and a checksum of the omitted fields keeps divergence visible.

| On the same blocks | Columns | Streams |
|---|---|---|
| Bytes of `open`, `quoting`, text IDs and random IDs | 13.2, 9.3, 21.7, 21.3 | 12.7, 8.7, 20.7, 22.0 |
| Encoding `open` with warm caches, ns | 108 | 76 |
| Samples in `ShardBenchmark`, both builds in one JVM | 207 | 208 |
| Samples in the cluster, the formats alternating by block | 315 | 254 |
| Scanning a block's IDs, ns for each request in it | 6 to 11 | 13 to 15, and 30 for text |
| Finding one request, likewise | 30 to 61 | 55 to 131 |

It was removed. A fifth of the encoding is about 1% of a request's cost, old retries would be slower, and an encoder that runs
inside the apply cannot move to another thread.

Its 101 bits for a request of `open` are: firm and ID 33, quantity 10, price 7, instrument 6, kind 6, links 12, restated earlier orders 24, and the rest 3.

## Packing on the writer

Packing for all shards on workers [lost](packed-blocks.md) once, because they have few cores. Now only a shard with more than 1,000 blocks a second
leaves it to its writer, and a reader that needs a block earlier packs it. With one leading shard of `NEWS` and entries of 500:

| | On the loop | On the writer |
|---|---|---|
| Packing, in the loop's samples | 14.9% | 0.6%, and 2.3% to allocate new rows |
| The loop's CPU time, five pairs | 1 | 1.00, 1.01, 0.82, 0.79, 0.91 |

With 16 shards, of which one is hot, the ratios of elapsed time were 1.18, 0.92 and 1.21 while all CPUs were overloaded. It was not measured in a cluster under `news`.
The total CPU time does not fall.

Appending rows is 1 to 2% of the apply time, and the recorder with its `Event` holder about 4%, much of it first touches of the shard's objects.
New orders and fills now skip the dispatch on their type, which was not measured alone. The holder stays, because the leader's reports and continuations need it.

## Packing once, or not at all

Throwaway patches in `ShardBenchmark` with `OPEN`, three ratios each:

| Patch | Apply time |
|---|---|
| No packing | 0.78, 0.80, 0.91 |
| Neither rows nor packing | 0.77, 0.73, 0.85 |

So packing is about three quarters of the stage. The bounds below are arithmetic on these ratios and the cluster's profile.

| Design | CPU time saved | Bytes saved | Price |
|---|---|---|---|
| One replica packs, and the others copy its blocks | At most 345 ns, less up to 185 for sending 26 B more | None | Replicas no longer compute their digests independently, and one that lacks blocks must keep its log |
| Blocks omit what the log has | About 60% of the packing, or 300 ns | About 24: requests are 62 of the 101 bits | A read also fetches the log's entries |
| No blocks; history is replayed from the log | At most 840 ns, during the burst only | 39 | A read [replays](fill-storage.md) from a book snapshot, which takes about 0.3 s instead of 150 µs |

None was built then; they were [measured later](packing-once.md). The first gains about 2% and no bytes, and the third makes old retries too slow. The second is the one to build:

1. The write-ahead log keeps a segment, instead of recycling it, until every shard has *merged* its entries. Its writes then go to new disk blocks, whose speed must be measured first.
2. A shard writes *outcome blocks*: for each request its reason and fill count, the fills' links and earlier orders, the events without a request, and the log positions of the block's entries.
   An entry must decode alone, so each block also lists the stream aliases that its entries use.
3. A reader joins an outcome block with its entries into today's rows. That needs no matching, but 4 to 70 reads instead of one, since shards share the log.
4. When the disk is idle, or the retained log passes a limit, a worker merges the joined rows into today's blocks and releases the segments. Those stay a pure function of the log.
5. Snapshots for a peer, backups and archives merge first, so they see only today's files.

The bytes move out of the burst, and over a day they grow by the outcome blocks. During a burst, history and snapshots would write about 27 B.

## Wrong guesses

- I expected the streams to encode in 20 to 25 ns. A request has ten fields of about 30 instructions each, and a shard's tables and stream ends
  leave the cache between its entries, as an [earlier attempt](history-recording.md) had found.
- I expected a bit stream to scan faster than columns. Each ID's position depends on the previous one's length, and a column can skip other firms' IDs.
- I suspected partial pages and the file system's journal for the unexplained bytes.
