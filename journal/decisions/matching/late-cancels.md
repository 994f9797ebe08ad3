# The cost of late cancels to a hot leader

## Problem

`news` at 3M/s fails because the hot shard's leader, alone on its loop, falls from 1.3M/s to about 1M/s as its backlog makes cancels later.
In a cluster profile the [ended-ID cache](ended-ids.md) took 8% of that loop, and the table of keys in flight 4%.

## Chosen

A generation scanned its new keys until that had cost eight passes, and then linked them. With frequent late cancels, it therefore paid for both on every key.
Now a generation that has linked once links at the next lookup, if there was more than one lookup for each 128 new words. Linking also loads
the buckets of a group before it updates them. The two changes were measured only together.

## Measurements

`ShardBenchmark` has almost no late cancels, so a temporary patch changed it: one shard, which leads, 99% of the requests on one instrument, 1,000 requests an
entry, and a queue of a fixed number of entries between the generator and the shard. The flows are the defaults and the mix of `hot-cancels`.
The VM was saturated, and a request took 790 to 1,740 ns. So the figure is the percentage of the profile's samples that are in `EndedId*`, one run each.

| Flow | Backlog, in requests | Before | After |
|---|---|---|---|
| Default | 5,000 | 2.9, 2.7 | 3.7, 2.9 |
| Default | 300,000 | 6.7, 6.5 | 5.7, 5.4 |
| Default | 1.5M | 8.8, 8.6, 9.4 | 6.5, 6.8, 7.1 |
| `hot-cancels` | 300,000 | 6.6, 6.9, 7.5 | 4.0, 3.8, 4.2 |

The first two rows have seeds 2 and 3, and the others seeds 1 to 3. In the 3.7, scanning and linking took no more samples than before, and the unchanged appending took more.

The gain is 1 to 3% of a leader that is behind, and no cluster was measured. Even a free cache would leave a gap, since it never took 10%.

## What lost, and wrong guesses

Seed 1. `1aae348b` has the second cache and the first kind of preloading.

| Variant | Default, 1.5M | `hot-cancels`, 300,000 |
|---|---|---|
| Earlier code | 8.6, 8.8 | 7.4, 6.6 |
| Earlier code, with a second cache for the orders that could not rest or that their firm ended, read only after a miss | 6.9 | 8.4 |
| Chosen | 7.0, 6.5 | 4.7, 4.0 |
| Chosen, with the second cache | 6.0 | 5.6 |
| That, preloading the chains of all cancels of a window in all generations | 8.1 | 9.7 |
| That, but only for orders that are not live, and to the mean depth of recent lookups | 5.8 | 8.0 |
| Chosen, with two filter bits for a key | 7.1 | 3.9 |
| That, with twice the buckets | 7.3 | 3.9 |

- **The second cache** links fewer keys, but a flow that cancels orders of both kinds indexes and walks both.
- **Preloading** walks chains to their ends in every generation, while a lookup stops at its first hit.
- **Better filters** changed nothing, although I had expected false positives to be most of a lookup's misses.

## Not built

- **Complete ranges of a firm's IDs.** A firm numbers its requests across all instruments, so one key's IDs have irregular gaps.
- **Each firm's highest admitted ID**, in place of entries in flight. `InFlightKeys` took 2 to 3% of this benchmark, which bounds the gain, and cancels of orders in flight need it.
- **Linking on a worker.** Linking takes under 2%, and lookups need the open generation too.

## Open

Building entries takes 31% of the benchmark with a short backlog and 37% with a long one, and no method has more than 3%. The rest of the cluster's loss of a quarter is not explained.
