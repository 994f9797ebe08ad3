# Ended IDs for each shard, and fewer hashes

## Problem

ID lookups cost about 550 ns a request over three replicas. Admission computed SipHash up to three times for one ID. A shard
that fell behind got more late cancels, and their searches took up to 1.8 cores.

The cache of ended IDs had three gaps, by its code. It recorded nothing until a late cancel had been searched. It held a million
IDs for a whole event loop, which is under 3 s of the hottest shard. And it stayed behind when a shard moved to another loop.

## Chosen

- **Each leader appends every ended key to its shard's own cache**, for 10 s, the client's default timeout. The cache moves with the
  shard, and only its memory budget belongs to the loop.
- **A lookup scans that cache from the end**, and keys are chained by hash only once the scans have read them eight times.
- **Tables in memory use a keyed multiplicative hash.** Admission computes SipHash once, and only for an ID that does not rise.
- **A rising number reads and writes its firm's row once**, and the loop that preloads the rows has no other work.

## Measurements

`ShardBenchmark` with 100 requests an entry; the two builds of a row ran at the same moment, once, on a saturated VM. Total times
varied by 20%, so the figure is the profiler's samples in ID lookups divided by those in the rest. It has almost no late cancels.

| Change | Traffic | Before | After |
|---|---|---|---|
| New cache that links every key at once, and the new hash | `OPEN` | 0.187 | 0.208 |
| Shorter path of a rising number | `OPEN` | 0.220 | 0.191 |
| | `RANDOM_IDS` | 0.237 | 0.229 |
| | `TEXT_IDS` | 0.318 | 0.346 |

The first row is not comparable with the others. Until then the benchmark gave its shards no hash key, so it left SipHash
out, and the gain of the new hash by itself was not measured.

In cluster profiles of `open` at 1.2M/s, one before the first three changes and one after, the cache fell from 14% of ID lookups to about 2%,
and SipHash from 6.8% to 4.7%. The first of these runs had the longer backlog. The stage still cost 541 ns in the second.

Temporary counters sorted the searches of an overloaded cluster of four shards, with a median wait of 7 s and a p99 of 44 s.
Of 106,329 rejections in `open`, about 4,000 needed a search for an original ID. About 35,000 searches were for retries.

One verified run of `hot-cancels` at 1.2M/s on 16 cores had 811,987 rejections, and all foreground workers together took 0.08 cores. Earlier
runs at 2M/s on 32 cores needed 0.5 for searches; there is no control at the same rate. The worst shard still fell 9 s behind, and 383,072
requests were refused. So searches are not its limit, and it was not profiled.

## What lost, and wrong guesses

- **Linking keys in groups of 128 as they end** took 16% of ID lookups, more than the new hash saved. I had expected its misses to overlap.
- **Preloading fewer texts at the end of a span**, to undo the loss on `TEXT_IDS`, changed nothing: 0.326 before and 0.329 after.
  That 0.326 is the code of the 0.346 above, so much of the loss is noise.
- **A second table with each firm's highest admitted ID** would keep rising IDs out of the table of keys in flight, which is about 8% of
  the stage. It was not built: the applied row would then miss the cache again, and cancels of orders in flight need the table anyway.

## Open

- The miss on the firm's row is a fifth of the stage. A follower could buffer a span's IDs and apply them while the table is in its cache.
- A text ID misses twice, on its row and on its text, which is 30% of its lookups.
- A leader retains results only after a first retry, so the first storm still needs searches. Old retries always do.
