# From one million requests a second toward three

## Problem

The ceiling on one machine was about 1.5M/s. Besides the [edge](edge-cpu.md) and
[unbalanced loops](load-balancing.md), timers inside a matching node showed that at 1M/s a commit took
4.5 ms although a sync took 0.5, and that its loops waited in the run queue beside idle cores.

## Options

Mostly single runs, or settings flipped every 4 s within one run. Identical settings gave medians from
9 to 23 ms in one such run, so only differences that repeated count. All runs used `open`.

| Change | Evidence | Outcome |
|---|---|---|
| Followers apply in slices after the writes | None at 1M/s, where the load was saturated | Kept for the next row |
| Slices, and batches of 128 KiB or 100 ms | 1.8M/s: median 29-40 to 18-23 ms in one pass; the other pass was overloaded | Kept |
| Two entries in flight | Wait before a proposal 4.5 to 1.1 ms, four times; loops up to 12% busier | Kept |
| The JVM's default trap limits | 2M/s: median 22 to 14 ms, loops' user time -10%; the slower run was also its machine's first | Kept; reverses an earlier choice |
| Each loop pinned to a CPU | 2M/s: median 14 to 9 ms | Kept |
| Short scheduler slices for the log; idle or batch class, or other cores, for workers | Within the noise | Not built |
| Spinning for 1 ms | 1M/s: median about -2 ms, for 2 cores and a worse tail | Not built |
| 8 gateway loops and 6 load threads, not 6 and 8 | No clear difference at 3M/s | Dropped |
| Pools keep their pages across snapshots; routes by block of firms; ended IDs inserted in groups | Chosen from profiles (the last two had 4% and 9-15% of a loop); gains not measured alone | Kept |
| Only the tails of block logs stay in the page cache | A machine's first run: workers' system time 1.7 to 1.2 cores. Later runs: none | Kept; weak evidence |

Pinning claims CPUs through byte locks on one file, because a plan made by `up` would put two clusters,
or a cluster and its load, on the same CPUs.

## Flows that were not tuned

Each ran once for 6 s at 1.5M/s. The default flow had a p99 of 27 ms.

| Flow | Achieved | p99 |
|---|---|---|
| Instrument skew 3 | 0.79M/s | 12 s |
| A fifth of the requests sent twice | 1.0M/s | 6.8 s |
| Firm skew 3 | 1.2M/s | 3.2 s |
| Retry storms; random text IDs | All | 208; 118 ms |
| Uniform instruments; tenfold microbursts; old retries | All | 91; 83; 70 ms |
| Price trend; 95% buys; uniform firms with random IDs; late cancels; deep books | All | 31 to 62 ms |

Each immediate retry decoded the open block. With `LatestUses`, that flow holds 1.5M/s at a p99 of 29,
37 and 125 ms. The two skews put most of the flow on one thread, and are not fixed.

## Wrong guesses

- I expected the state machine to have a factor of two left; see its [fourth round](../matching/shard-state-machine.md).
- Bursts of 24 to 32 s held 3M/s with a median of 14 to 20 ms in four runs, one of them with a matching
  node paused for 2 s, and I took the target for reached. All three 90 s runs then failed, two after 40
  to 55 s. Tune on the full duration.

## What happens after 40 s

I suspected index merges and page-cache misses. A timeline of disk latency showed neither: most late collapses began
when writes slowed from 0.3 ms to 2 to 9 ms. Four plain writers without Rivanne, paced to 600 MB/s, fell to 460 to
500 MB/s from second 36 to 48 and from 72 to 84. The design was right that bytes bind first.

| Change | Evidence | Outcome |
|---|---|---|
| Records refer to their stream's first record in the entry | Log bytes 64 per request, from an estimated 74 | Kept |
| Firms in two bytes in history blocks | Stored bytes 110-113 to 105-108 | Kept |
| Both | Written bytes 240-249 to 211-216 | |
| Stream aliases that last across entries | Estimated 19 B less, for 0.3 core and more snapshot state | Not built |
| Compressing log batches | Estimated 28 B less, for about one core | Not built |
| Raft log pages reused; index runs sorted without allocation | Mixed pauses of 230-320 ms did not recur in two runs; not measured apart | Kept |
| Up to four lookup workers for a shard | Chosen from workers' CPU time under overload; gain not measured | Kept |
| Idle class for workers, real-time class for the log | Both trials were void: one had 4 to 6 cores of steal, and in the other I had confined unrelated jobs to a gateway's pinned CPUs | Not built |

A [leak in direct writes](../design/dependency-assumptions.md) was fixed in the same period. 3M/s then held in one run of
three, against none before.

## Next

- A part of the flow stays behind after a stall, even with idle cores. Candidates: the busiest load thread, late
  cancels, and [flow control](flow-control.md).
- Two runs fell behind in their first seconds with no steal and a fast disk.
- Scrubbing reads up to 80 MB/s during a burst, and could wait.
