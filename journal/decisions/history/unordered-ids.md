# Unordered IDs on a hot leader

## Problem

At `75f6f2a8`, `resends` served 2.64M of 3M requests/s. Its median was 41 ms, and its p99 grew by 0.6 s in each second, so a few shards fell behind.
Splitting the flow at `d9081768` showed no single cause. The host had 240 to 350 s of steal in each run, so only the order of magnitude counts.

| Flow at 3M/s | Served, M/s | Written, B a request |
|---|---|---|
| `resends`, profiled | 1.56 | 235 |
| Its IDs without retries | 2.47 | 279, in 8 s, with the preallocation of the log |
| Random numbers only, with retries | 2.44 | 147 |
| Uniform firms with random IDs, and no retries (100 s of steal) | 2.87 | 128 |

The loops spent 52% on applying, 24% on admission, of which searches were 7 points, and 15% on sockets. Index merges did not appear in the profile.
The largest shard gets 400,000 requests/s, and its leader needed 2.2 µs for each on a Xeon. [Drafts](../performance/entry-drafts.md) never started, because only
the time of applying made a leader hot. They would hardly have helped: the shard's loop decoded and looked up every ID that did not rise.

## Options

| Option | Verdict |
|---|---|
| The draft's screener probes the index's filters, whose bits are only ever set | Chosen |
| The screener also searches for old retries, under a lease on the files | Chosen |
| Workers run a draft's searches | Not built: another handover, to threads that wait for a CPU in a burst |
| Stop ranking the IDs of random firms | Not built: about 4% by the profile, and the highest ID would prove nothing afterwards |
| A cheaper search | Not built: a third of its 16 to 25 µs is reading files, and halving it gains 3% of all loops |
| Store 32 hexadecimal digits in 16 bytes | Chosen for the log and the spans. Blocks keep 6 bits for each digit. |

## What each change gained

A throwaway variant of `ShardBenchmark` replayed `RESENDS` on one shard in entries of 1,500, on two CPUs of a busy Xeon. Figures are ns of CPU time for a request,
the median of 50 slices. A follower took 695 to 728.

| Build | Shard's loop | Other loops |
|---|---|---|
| No drafts | 2,146 to 2,235 | |
| Earlier drafts, two runs | 1,868 and 1,766 | 442 and 437 |
| With the filters | 1,576 | 589 |
| And the searches | 995 | 1,151 |

The sum is unchanged: the work has moved. A UUID takes 17 B of the log instead of 33 or 37, which I compute as 17 B for a request of `resends` on three replicas.

**No cluster run shows a gain yet.** On 16 CPUs of a loaded machine, I offered 500,000 to 700,000 requests/s with these IDs and 2% retries, 83% on one instrument.
Three pairs served 328,000, 276,000 and 343,000/s before, and 345,000, 300,000 and 305,000/s after. With drafts bounded by time, one run served 249,000/s.
The best seconds rose from 570,000/s to about 800,000/s. While the screener was slow, probably because it was not compiled, it took 3 to 4 µs and limited the shard, whose loop was half idle.
Two runs on 32 cores timed out with over 2,400 s of steal. So the new rule that 55% for applying and admission make a leader hot is not measured there.

**That rule was then removed**; `482ce673` has it. In one pair of 20 s at 3M/s on 32 cores, `wide-books` had a p99 of 3,178 ms with it and 98 ms without, at 20 and 24 s of steal. `resends` served 2.67M/s with it
and 2.05M/s without, and missed its target either way. Each run had its own seed, so one pair is weak evidence, but the three earlier runs of `wide-books` without the rule had 91 to 293 ms.

## A range that a firm stretched

A second `open` on one cluster of 12 matching machines served 2.5M/s, and a third 1.8M/s, with 65% of the loops in searches for rising IDs. The first random IDs of a firm
that had used a counter rose, and stayed unindexed. Its range then covered nearly all numbers, and every later ID needed a search.

Now an ID that jumps far from the range's end is indexed, however many rise after it. Ending only the streak fails when a counter is followed by timestamps and then resumes.
A cache of the gaps that searches find needs no rule in the log, but several searches for each firm and shard; it was not built.
`IdSchemeChangeTest` shows the fault and its fix. A local second load at 500,000/s did not collapse before either. Its loops were 46% busy before and 41% after, and 53% and 45% with random IDs only, in one run each.

## Wrong guesses

- **That ten entries bound a draft to 3 ms.** With searches they took over 20 ms on 16 CPUs. The node then counted as slow and gave up all its leaders, every 3 to 4 s.
  Drafts are now sized by measured time. That machine still declared a slow node three times in a run, against five.
- **That searches were a small cost.** They are 7% of all loops, but 31% of a hot leader's once drafts take the rest.

## What stands in the way

- **The disk.** The IDs of `resends` have 10.3 B of entropy. With the log, the blocks and the index on three replicas, I estimate at least 175 B for a request, or 525 MB/s. The disk writes about 500.
- **Storms.** 600,000 retries at once are 200 ms of the offered rate, in the same streams as new orders. Even at the cost of an order, a p99 of 50 ms needs several times the capacity.
- **One thread prepares a shard's drafts,** at about 1 µs with searches. It should leave them to the shard's loop when it is the slower stage.
- Retries of rising IDs are still searched for on the shard's loop.
- A firm that changes to random numbers below 2^48, or interleaves two such counters, can still stretch its range. [A filter](../../bugs/history/searches-for-new-ids.md) has since ended those searches. One whose IDs have jumped stays indexed.
