# History and duplicate detection

All times are from a 32-core VM shared with other builds and clusters (load average 20 to 87).

## Problem

A burst is 270M requests, and a retry of any of them must get its first result. The budgets for one
request with one fill were 25 B of disk, 2 B of memory and 100 ns on the event loop.

## Design choices

These were decided by estimate; the alternatives were not built.

- **Blocks by sequence count, not bytes.** A sequence then names its block, and an index entry needs
  only a block offset. The price is that rejections take a sequence, and that a sweep restates its
  order in each block.
- **One filter for 16 runs.** A filter for each run would mean ten or more probes for a random ID,
  and their false positives add up. Merging sooner would rewrite the index more often. A shared filter
  keeps an average shard at about three filters in a burst; a false positive reads up to 16 pages.
- **Split-block Bloom filters.** Elias-Fano fingerprints would have a twentieth of the false
  positives in the same memory, but need dependent cache misses and branches for each segment.
- **No filter on disk.** It would add 2 B per request. A restart reads the index instead.

## Retry storms: a wrong guess

We assumed that retries are few and recent, so that decoding a block for each is acceptable. The
first overloaded run (`open` at 1M/s) disproved it: 1.2M requests timed out and were resent, the
busiest shards applied a few thousand retries a second, these timed out in turn, and after 170 s 3.9M
requests were still pending. Linearizable reads of those shards timed out too.

Smaller blocks would only shorten the decoding, and leave the page reads and the thread handover. A
cache of a few blocks would not hit, because 256 connections each resend a thin slice of the whole
interval. So the retry cache takes all requests of a block on its second miss and is large enough for
the whole interval. It is shared by a loop's shards, since one hot shard has most of a storm.
Prefetches now wait on the loop with at most 8 on the worker; otherwise thousands are queued there
before the first block is cached.

| Measurement | Without the cache | With it |
|---|---|---|
| 300,000 shuffled retries, two pairs of runs | 57 and 62 µs each | 2.1 and 5.7 µs each |
| Overload | did not drain (above) | 2.5M/s offered for 5 s, 1.3M unknown: drained 15 s after the burst, verified |
| A gateway paused for 7 s at 400k/s | not run | 574,000 unknown, backlog gone about 5 s after it resumed, verified |
| Bitstamp file, 313,728 rows on one shard: first, second, third replay | | 13.6, 6.0, 4.8 s with JVM start |

Searching runs newest first and probing the block log's upper bound first came in the same commit and
were not measured separately; both columns of the first row include them. The client's go-back-N
retries and the gateway needed no change.

## Linking table entries lazily

A profile put 14% of samples in the recent table's insertion, although it had no dependent branch and
we expected the cache miss to overlap. Linking entries only when a lookup needs them, alternating
runs with 10% random IDs: 331, 350 and 300 ns per request before, and 267, 294 and 258 ns after.

## Open

- The 100 ns budget is missed; `docs/contributors/history.md` has the figures. In that profile `writeVarLong` had
  13% of samples and the benchmark's own loop 15%.
- Random IDs cost about 500 ns more, and 0.27% of them are false positives. Leaving rising IDs out of
  the filters would help mixed traffic, but a firm that turns to random IDs would then read the disk
  for each.
- Retries within the open block are never cached.
- A storm of more than 2M to 4M requests on one loop exceeds the cache and slows again.
- Above 33.5M IDs on a shard, each further 33.5M add a filter to probe.

## Checking the tests

Three planted bugs each failed at least 5 of the module's 16 tests: keeping a prefetched "absent"
after the ID was recorded, using cached results after a restore, and writing a run before its blocks.
