# The tick window, and what else the book could save

## Problem

A replica spent 1,130 ns on a request, against a budget of 750 for a leader and 450 for a follower.
In a profile of `ShardBenchmark` with `open`, about half was the serial matching stage: preloading
16%, matching 10%, resting an order 10%, decoding 7%, and streams and epochs 5%. A level was seven
dependent loads away from its instrument ID. A prototype with a tick window and without most
features takes 301 ns, of which 215 are serial.

## Method

Separate JVMs could not tell the builds apart: the first comparison showed the new book as 5% slower.
So a driver (commit `de5a804e`) loads several builds into one JVM and alternates between them every
50,000 requests of one recording. It writes 256 KB of a 64 MB ring after each round of entries. A
ratio is the median over 60 or 80 slices. **The machine was busy with builds**, and two copies of one
build differ by up to 4%. Compare figures only within a table.

In the cluster, a temporary switch (same commit) chose a variant at random for each log entry and
summed the time by variant. Two copies of one variant agree within 1.3%.

## Result

All of the state machine, history included, in ns per request and relative to the start, `60743926`.

| Flow | Requests an entry | Start | Window, records and index (`24ac4bdc`) | Tighter preloader, varint pairs |
|---|---|---|---|---|
| `open` | 8 | 703 | 0.90 | 0.90 |
| `open` | 64 | 592 | 0.88 | 0.89 |
| `open` | 1,000 | 533 | 0.92 | 0.90 |
| `quoting` | 8 | 630 | 0.92 | 0.90 |
| `quoting` | 64 | 511 | 0.89 | 0.87 |
| `quoting` | 1,000 | 569 | 0.92 | 0.90 |

That is 50 to 80 ns, about a fifth of the stage. We had hoped for half.

The book alone (`OrderBookBenchmark`), in three JVMs each, side by side on one machine:

| Flow | Instruments | Start | End (`b20ca57a`) |
|---|---|---|---|
| `open` | 1 | 128, 139, 118 | 92, 94, 101 |
| `quoting` | 1 | 151, 149, 156 | 110, 108, 111 |
| `open` | 2,400 | 363, 329, 212 | 290, 265, 280 |
| `quoting` | 2,400 | 406, 368 (the third timed out) | 290, 242, 203 |

## Levels

| Option | Verdict |
|---|---|
| The tree alone | Replaced. |
| A window that moves only while it is empty, with far levels on both sides, as in the prototype | Not built. One forgotten order pins the window while prices trend, and matching must compare two structures. |
| A window that always holds every level of its 64 ticks | Not built. With a gap behind the best price, each new best order and its fill would move 40 levels twice. |
| A window of the best levels, which takes far levels only when they are used | Chosen. Matching sees only the window. |

An index is an exact division by the tick size, done as a multiplication by its inverse modulo 2^64.
The same inverse validates prices. The worst case moves 128 levels in one operation.

## Each change

`open` and `quoting`, entries of 32, relative to the build before it.

| Change | `open` | `quoting` | Verdict |
|---|---|---|---|
| Window, aligned records, links without branches, no copy of the request, and an index without its table of recent entries (not measured alone) | 0.95, 0.93 | 0.97, 0.95 | Kept, except the index |
| The table of recent entries again, with branch-free buffers | 0.95 | 0.95 | Kept |
| Index at most a quarter full, not half | 0.97 | 0.98 | Kept; it costs 16 to 32 B more for each order |
| 2,048 recent entries, not 512 | 0.99 | 1.07 | Dropped |
| 128 recent entries | 1.00 | 1.03 | Dropped |
| Preloader computes addresses first, and skips a new order's own key | 0.97, 0.96 | 0.99, 0.99 | Kept |
| Two varints with one store, for the epoch's fills | 0.99 | 1.01 | Within the noise; kept |
| A record located once for each change | not measured | | Kept |

Order records now lie in pages of up to 8 MB, which G1 does not copy, with copy-on-write in chunks of
64 KB. The effect on pauses was not measured alone.

## What the cluster said

Time to apply a request on all replicas, at 3M/s offered, with about 70 requests an entry. One run
each, at `4d359e13`. Both runs were overloaded, and the first had 58 s of steal time.

| Switched off | `open` | `hot-cancels` |
|---|---|---|
| Nothing, twice | 802, 800 | 804, 794 |
| Reading two varints with one load | 818 | 812 |
| Preloading the highest IDs | 856 | 822 |
| Preloading the entry's bytes | 797 | 805 |
| Loading the next order of a queue before a fill is reported | 794 | 800 |
| Preloading the streams | 800 | 802 |
| Preloading the books' headers | 802 | 805 |
| Preloading the orders' neighbors | 798 | 792 |
| All of `BookPreloader` | 800 | 767 |

The entry's bytes and the next order are no longer preloaded. `BookPreloader` costs the cluster what
it saves, and loses on a hot instrument. It stays because the component benchmark is 4 to 6% slower
without it on `open` and with text IDs (0% on `quoting`). It now skips a request whose instrument is that of the request before;
that rule was not measured alone. The streams stay preloaded for the case of 40,000 connections, which
was not measured either.

## Mass cancel

One firm's 1M orders took 0.8 to 1.2 s: 42% in the heap that sorted them, 25% in a chain of the index
by firm, and 29% in cancelling. Now a job scans if that is cheaper than the chain, sorts by radix, and
cancels in preloaded groups of 32. It takes 0.30 to 0.44 s. The first mass cancel of few orders only
scans, in 4 to 11 ms instead of 13 to 54. Day close, blocks and disconnects use the same job.

The other instruments of the shard still wait for all of it. Letting them pass needs a job that spans
log entries and snapshots, and a result that overtakes none of its stream. Splitting it into several
entries on the leader would end its atomicity. Neither was built.

## Wrong guesses

- Inserting into the index directly, with the slot preloaded, would beat the table of recent entries.
  It lost 5%: most orders end before they are displaced, and then never touch a segment.
- Cache misses would matter more in the cluster than in the benchmark, and so would preloading. The
  opposite holds. Our guess is that a sibling hyperthread fills the stalls, so instructions count more.
- Decoding once on the leader would be a large gain. Its decoding at admission is 0.8% of the loop,
  and packing the records 1.1%. Keeping decoded rows until the commit, or a record that the gateway
  packs, could save only part of that, so a leader still decodes twice and the log's format is unchanged.

## Open

In the `open` run, applying entries was 66% of the loop: history and reports 29%, the book with its
index and preloader 17%, decoding 4% and the epoch's fills 2%. The largest item of the book is the walk
along a queue, 4%, whose misses are serial.

One hot instrument does not reach 1M/s. `news` at 3M/s achieved 2.16M/s with a p99 of 21 s, in one run
of 12 s with 203 s of steal time. `hot-cancels` at 3M/s also fell seconds behind. At 800 ns a request,
a loop that did nothing but apply would stop at 1.25M/s.
