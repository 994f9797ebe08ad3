# Searching for retries on the event loop

## Problem

`resends` has random and text IDs, 2% retries of any age, and storms. At `203681f7` it served 2.4M of 3M requests/s, with a p99 of 17 s.
A search took a worker about 40 µs, of which reading the files was 14% and decoding the block 52%. It also held the request's stream. A busy
stream has a retry every millisecond, so it was always held, and the loop decoded its requests three times, in windows too small for their cache misses to overlap.

## Options

| Option | Verdict |
|---|---|
| Read the page cache from the loop with `RWF_NOWAIT`, and use a worker only after a miss | Chosen |
| Map the files | Not built: a page fault can block the loop, and testing for it costs a system call too |
| Keep every request of the day in memory | Not built: about 40 B a request, against a limit of 2 |
| Put a 128-bit hash and the result into the index | Not built: about 20 B more for each request and replica, and not exact |
| Let a stream pass a request whose hash is in the index | Not built: after a collision, a new order would follow its successors |
| Cache the results of searches | Not built. The load generator draws from 330,000 requests, so it would gain what real traffic does not. |
| Index rising IDs once a shard sees old retries | Not built: it costs every request on three replicas, and a rule in the log |

Each admitted request earns a sixteenth of a search on the loop, up to 128 searches, and a rising ID costs three. So a storm cannot take the loop
from other streams: its searches go to workers, which [load its blocks](retry-storms.md).

## What each change gained

Times are from `ShardBenchmark` and its profiles, on a busy Xeon where `OPEN` takes 850 to 1,140 ns instead of 620. Each is one run.

| Change | Result by itself |
|---|---|
| Searches on the loop, texts decoded only when loaded, and heads skipped without branches | A search takes 23 µs, and is 9% of `RESENDS`. In the cluster, lookup workers fell from 1.15 cores at 1.2M/s to 0.27 at 2.5M/s. |
| Interpolation over spans and blocks, for rising IDs | 25 µs a search instead of 37, over about 18 spans. A burst leaves up to 1,600, where bisection takes 11 probes. That was not timed. |
| Only the sought firm's keys are decoded | Decoding keys fell from 13% of a search to 9% |
| A text's sort key in its firm's row | Preloading those texts fell from 2.2% of `RESENDS` to 0.7%, with the book's |
| These two, batched probes of the filters, and IDs parsed without branches | `RESENDS` took 0.98 of its time, although that build also had credit limits, which cost `OPEN` about 5% |
| Full tables have no unlinked tail | Tables were 11% of a hot leader's loop while its writer was behind, and 2% of all loops in a later run |
| Text IDs in words instead of bytes | `TEXT_IDS` took 0.98 of its time. See below. |
| A run's filter sets three bits of one word; the retry cache overlaps its misses; rare retries start no retention | Not measured alone |

## Two faults that only a cluster showed

- **Index tables wait for the writer.** With a slow disk, probing them took 10% of the hottest loop. A lookup worker now adds a waiting table to its segment's filter. The gain was not measured.
- **A [draft](../performance/entry-drafts.md) can refer to a retry,** which had no cached result. Every replica then searched for the ID itself. The warm-up never takes that path, so
  within 2 s of the burst all three nodes discarded the compiled code of applying. A retry now leaves its result too, and those deoptimizations ended.
  In one run each of 900,000 requests/s on 16 CPUs, the p99 rose to 8 s before that change. After it, the p99 rose to 4.7 s, and fell to 0.75 s in 12 s.

## Open

`resends` and `text-ids` do not hold 3M/s. Both write about 240 B for a request, which is over 700 MB/s. At `6a305bae`, on a host with 230 to 310 s of steal,
they served 1.85M and 2.25M/s with a mean log sync of 8 and 13 ms. `replace-chains` served 2.93M/s there with nothing refused, and a p99 of 1.5 s.
A text ID is written whole to the log, to its block, and again whenever a later block names its order.

Storms still delay other requests. On 16 CPUs, `open` at 500,000/s with 0.5% retries of any age had a p99 of 8 to 50 ms between two storms of a million retries.
Those raised it to 1.6 and 1.0 s, for three and two seconds. Nothing was refused.

## Wrong guesses

- **I expected the retries to be what failed `resends`.** Without any, its hottest shard still fell behind at about 400,000 requests/s, at `fc56aacb`.
- **I expected `RWF_NOWAIT` to start no I/O.** A block trace showed reads from the loops: on Linux 7.3 a miss starts readahead. A thousand misses read 13 MB
  from the device. With `cachestat` before each read they read nothing, and a hit takes 0.3 µs more.
- **I expected one large cost of text IDs.** All their handling is 9% of `RESENDS`, in 25 call sites of at most 2%.
- **The component benchmark hides a cost of large methods.** In two cluster profiles, one access to a word of a text's bytes took 2% of all loops. In the one that I traced,
  it was a `VarHandle` that the compiler had not inlined, and in only one of the three processes. The order path had over a hundred such accesses.
