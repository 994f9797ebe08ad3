# Updating ID state in batches

## Problem

ID lookups cost 512 ns a request over three replicas, against a budget of 220. Two thirds of that was in applying, where a follower looks
nothing up, but still missed the cache on the firm's row, computed SipHash and stored an index entry between two operations of the book.

## Chosen

Applying appends 16 bytes to a buffer. `HistoryKeys` processes it in groups of 128, with the rows preloaded, when it is full or anything reads the
state. A leader therefore flushes once for each window of admission. Snapshots and files keep their bytes, so no cluster version is needed.

## Measurements

`ShardBenchmark` with 5 leaders among 16 shards, on a VM with a load average of 10 to 45, where the unchanged build took 780 to 920 ns instead of 620.
The figure is the profile's ns a request in ID code on one replica. The builds of a row alternated in one JVM on the same requests, once.

| Change | Traffic | Before | After | Kept |
|---|---|---|---|---|
| No buffer: straight-line SipHash, and preloading both words of a row | `OPEN` | 138 | 126 | As part of the next |
| Buffer, with the earlier code for each ID (`e0a34534`) | `OPEN` | 138 | 124 | |
| Buffer, and one tight loop for rising numbers (`647e279c`) | `OPEN` | 138 | 116 | Yes |
| | `TEXT_IDS` | 252 | 262 | |
| The same with 24,576 keys, so that a span needs one flush | `OPEN` | 143 | 123 | No: no better, and it stalls longer |
| | `TEXT_IDS` | 260 | 253 | |
| Tables in flight sized by their recent peak, and filters aligned to cache lines | `OPEN` | 138 | 137 | Yes, see below |
| | `RANDOM_IDS` | 192 | 195 | |
| A verdict's uses as ordinals, and preloading the span's bitmap | `QUOTING` | 144 | 139 | Yes |
| | `TEXT_IDS` | 289 | 272 | |
| | `OPEN` | 124 | 123 | |

Whole times of `OPEN`, for two copies of each build:

| Seed | Earlier code | No buffer | Buffer |
|---|---|---|---|
| 1 | 854, 880 | 878, 874 | 842, 811 |
| 2 | 809, 799 | 816, 782 | 729, 744 |

The benchmark has no backlogs, so it cannot show the sizing of the tables in flight. In one pair of cluster profiles at 450,000/s, those tables fell from 58 samples
to 42, while the book's rose from 1,308 to 1,629. The alignment of filters has no measured gain: the benchmark's shards have one or two filters.

## What lost, and wrong guesses

- **I expected 22 ns a request on a follower, and it takes about 80 on this loaded machine.** A bare loop over rows and nothing else takes 17 ns, of which 9 are
  overlapped misses. The rest is many steps of 2 to 4 ns.
- **Updating a row without branches** (`c32ff191`) took 25 ns against about 20. Alone, it took 19.3 ns against 16.9. The likely cause is that the address of each
  store to the list of indexed keys depends on the row before.
- **Two copies of one build differed twofold in admission.** The benchmark drew a new seed for each, which decides whether the busiest shards are the leaders.
  `BuildComparison` now shares one seed.
- **Sorting a run** in two radix passes took 12.4 to 15.0 ns a key against 14.0, and `Arrays.sort` 18.6. The sorter is unchanged.
- **Each firm's highest admitted ID**, in place of the table in flight, was not built. That table costs a leader about 15 ns, and cancels of orders in flight need it anyway.

## Open

- A text ID costs twice a number, half of that in two dependent misses, on its row and its text. Rows that hold the text would save about a quarter by my
  estimate, and take 64 bytes for every firm below the highest that uses text.
- At `709f1630`, one run of the whole benchmark took 975 ns for `OPEN`, 1,066 for `RANDOM_IDS` and 1,742 for `TEXT_IDS`. ID code has 236 ns of that last difference of 767.
- A leader hashes an ID that does not rise twice, at admission and in the flush.
- A leader could log its spans, so that followers need no rows until they lead. That costs about 2 bytes a request.
