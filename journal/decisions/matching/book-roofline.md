# What is left in the book and the decoder

## Problem

Decoding, streams, controls, the book and the epoch's fills are about half of the state machine's time. The goal was to
halve them. **It is missed:** `open` gained nothing beyond the noise, and `quoting` about 4%. Deep books gained a fifth.
On one instrument with `quoting`, the book is 1.75 times as fast as exchange-core, up from 1.5; the target is 2.

## Method

A driver (commit `72363ae5`, with the dropped variants) loads several builds into one JVM, with a node's options, and alternates
between them every 50,000 requests of one recording. It checks that all end at the same sequences or fills. The VM had 8
vCPUs and ran three or four such JVMs and nothing else, but absolute times drifted by up to 50% with its host.

Figures are medians of the time relative to the first build. **Two copies of one build differ by up to 8%**, so each was loaded
two or three times. *Loop* is the 16 shards of `ShardBenchmark`, *hot* one leader with one instrument, and *book* the book
alone, as in `OrderBookBenchmark`.

| Measured on that VM | ns |
|---|---|
| One cycle | 0.29 |
| A mispredicted branch | about 9 |
| A dependent load within 0.5, 2, 8 and 128 MB | 5, 20, 165, 187 |

So the last-level cache holds nothing for us. By our count, a request of `quoting` touches about seven cache lines in the
book, its index and the stream table.

## Result

| Flow | Requests an entry | Copies of the start | Copies of the end |
|---|---|---|---|
| Loop, `open` | 64 | 1.00, 1.08, 1.00, 1.04 | 1.02, 1.05, 1.02, 1.09 |
| Loop, `quoting` | 64 | 1.00, 1.00, 1.00, 0.97 | 0.95, 0.98, 0.95, 0.93 |
| Loop, `open` | 8 | 1.00, 1.02, 1.03 | 0.98, 0.97, 0.99 |
| Loop, `quoting` | 8 | 1.00, 0.99, 0.97 | 0.95, 0.91, 0.94 |
| Hot, `open` (about 670 ns) | 64 | 1.00, 0.99, 0.97 | 1.00, 0.98, 0.99 |
| Hot, `quoting` (about 570 ns) | 64 | 1.00, 1.05, 1.04 | 0.97, 1.00, 0.97 |
| Book, `open`, 2,400 instruments | | 1.00, 1.02, 1.00, 1.03 | 1.07, 1.05, 1.02, 1.08 |

These are from just before the end, when the preloader still skipped queue tails and every repeated instrument:

| Flow | Requests an entry | Copies of the start | Copies of that build |
|---|---|---|---|
| Loop, deep sweeps | 24 | 1.00, 0.99, 1.01 | 0.81, 0.80, 0.85 |
| Loop, text IDs | 24 | 1.00, 1.02, 1.03 | 1.01, 1.04, 0.99 |
| Book, `quoting`, 1 instrument | | 1.00, 1.00, 1.04 | 0.81, 0.84, 0.82 |
| Book, `open`, 1 instrument | | 1.00, 1.04, 1.03 | 0.96, 0.97, 1.00 |
| Book, `quoting`, 2,400 instruments | | 1.00, 0.98, 0.97 | 0.96, 0.95, 0.94 |

## Each change

| Change | Time alone | Verdict |
|---|---|---|
| The tick window grows to 1,024 ticks in a book with many far levels | Loop, deep sweeps: 0.81, 0.79. Book, 1 instrument: 1.03, 1.04 | Kept. It takes up to 33 KB a book, and never shrinks. |
| A pool of one page skips the page lookup and the check for copy-on-write | Book, 1 instrument: 0.96 | Kept |
| The same, with a division to find a word in a pool of several pages | Book, `open`, 2,400 instruments: 1.2 | Replaced |
| A lookup checks the index's first guess before it uses the matcher | Book, 1 instrument: 0.96 | Kept |
| One multiplication as the hash of a stream | Within the noise | Kept |
| No preloading for a repeated instrument in a small store | Book, 1 instrument: 0.88 | Kept |
| The same in a store of any size | Loop, `quoting`: 1.04, 1.00 | Dropped |
| No preloading of a cancelled order's neighbors | Book, `quoting`, 2,400 instruments: 0.89, 0.98 | Kept |
| No preloading of recent orders | The same flow: 0.94, 0.92 | Kept |
| No preloading of queue tails | Loop, `quoting`: 1.02, 1.04 | Dropped |
| Preloading a queue's third order | Loop, `open`: 1.00, 0.99 | Dropped |
| No preloading of streams | Loop: 0.99 to 1.03 | Dropped |
| No `BookPreloader` | Loop: 0.98 to 1.02 | Dropped; the leaner preloader gains about 4% on `quoting` |
| A decoder with the offset in a register and one check for all fields | Decoding alone: 1.01 to 1.04, at 42 to 50 ns a record | Dropped |
| The book's benchmark fills its requests without branches | 1.03, 1.01 | Dropped |

In separate JVMs, three each, the loop with `quoting` took 690 to 831 ns. It took 699 to 855 with the JVM's default trap limits,
701 to 832 without unrolling and loop safepoints, and 696 to 819 with more inlining. The profiler's lists of compiled units differ from
JVM to JVM, but no small method that was left out of line had more than about 1%.

## Long steps

One book that grows to 300,000 orders, in µs, three passes each.

| Step | Before | After |
|---|---|---|
| The counts by firm start, at 262,144 orders; now 16 records with each new order | 2,112 to 2,534 | Gone |
| The slowest 48 writes after a capture of 30,000 orders | 127, 148, 180 | 52, 67, 130 |
| The same with 120,000 orders | 418, 474, 570 | 87, 104, and once 4,037, probably a collection |
| An index segment splits, or a page of orders is added | 300 to 700, and once 3,569 | 300 to 800; unchanged |

A capture's owner and worker shared a lock, and the first of them allocated a whole page. A worker that lost its CPU inside the
lock would have stopped the loop; we found that by reading, not in a run. Each now claims a chunk of 8 KB atomically.
Smaller index segments would split faster, but G1 would copy them.

## Wrong guesses

- Fewer instructions would speed up the decoder. Each varint's position depends on the one before, about 12 cycles each by our
  estimate, and that chain stayed. Only another record format would shorten it.
- A store that misses the cache would cost nothing, so queue tails need no preloading.
- A first version of the wide window could leave it empty above far levels. The driver's check and `PriceLevelsTest` both caught that.

## Not tried

Decoding once on the leader, which is at most 7% of a hot leader. All of a shard's windows and book headers in one aligned array,
which would save one or two of the seven lines.
