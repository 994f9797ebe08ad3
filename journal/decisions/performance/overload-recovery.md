# Recovery on a saturated machine

## Problem

`fault-test` allows 30 s until trading resumes and 120 s until every node is up. Four seeds missed
these on 8-core machines: 4000 at 100,000 requests/s, and 4017, 4021 and 2040 at 300,000. With 20 faults
each and a machine for each run, 5 of 9 runs at 300,000/s failed again. Processors differ by up to a
factor of two between those machines, and most runs below had a profiler attached.

## Two wrong guesses

The suspects were the limit of 128 KiB that a group could apply in one loop iteration, and retries of
`unknown` requests. The limit was too large, not too small: 64 groups that are behind made an iteration
of 8 MiB. And the profile showed few retries.

It showed **late cancels**. Once results take seconds, about half of the cancels and replaces name an
order that has filled meanwhile. Each searched the history, only to choose between two reasons for its
rejection. That took 9 to 18% of a matching loop, another 8% to load the searched blocks into the retry
cache, and workers used a third as much CPU time as the loops. More latency made more late cancels.

The CPU time was the smaller part. A shard got 8 search results for each loop iteration, and a follower
marked 1 MiB of entries as prefetched without looking at them. So the busiest shard's followers ran at
the pace of the loop's iterations, below the rate of their leader.

## Steps

Worst times in seconds, over the three seeds at 300,000/s. Rows with * were stopped at about 16 of the
20 faults, before the last `kill_all`, which is the hardest. "Trading" is the runner's probe; the
checker may see every instrument decide an order somewhat earlier.

| Build | Runs | Trading | All up | Failed |
|---|---|---|---|---|
| Start | 9 | 32 | over 120 | 5 |
| A: shared apply budget, follower prefetch, 64 searches, pipelined downloads, timeouts by progress * | 3 | 26 | over 120 | 1 |
| B: A and the ended-ID cache | 6 | 36 | 58 | not recorded |
| C: B, new leaders first, no leadership for a loop that is behind * | 1 | 7 | 96 | 0 |
| D: C and workers that keep their thread for 5 ms * | 9 | 12 | 76 | 0 |
| E: D without the prefetch bug below | 9 | 32 | 62 | 1 |
| F: E, followers pause for a new leader, earlier snapshots at low rates | 9 | 24 | 74 | 0 |

Changes within one row were not measured apart.

- **Shares in proportion to the backlog** (A, B) looked fair, but kept every follower equally many
  seconds behind. Leadership returned to such a node, whose new leaders then served nothing for 15 s.
- **The cache** hits 98% of late cancels at first, and 70 to 80% once requests are 30 s old. An insertion
  misses the CPU cache, which is 8% of an overloaded loop, so each late cancel pays for only 256 of them.
  Replacing the shift within a set by a counter did not make it cheaper.
- **A bug of my own.** A suspended follower prefetched its current entry from the start, and so searched
  for requests that it had just applied: 12,000 searches a second. The profile made that look like
  retries from clients. Counting searches by kind found it.
- **Timeouts.** A request that waited 4.9 s in a gateway was forwarded, and reported `unknown` 0.1 s later.
  It now times out only if its shard answers nothing for 5 s.

Seed 4000 never failed on the first build here (trading after 20 to 22 s). With F and a cheaper load
generator, three runs took 8 to 13 s.

## Goodput

Final results per second in the last 45 to 50 s of about 70 s of `open` flow, all on one 8-core machine.
The later build also has a cheaper client and gateway, so the gain is not this work's alone. What is: the
first build gets less done when more is offered.

| Offered | Start, two machines | F, the same machines |
|---|---|---|
| 600,000 | 372,000 and 521,000 | 565,000 and 608,000 |
| 1,200,000 | 365,000 and 452,000 | 663,000 and 732,000 |

## Followers of a saturated leader

Of seven new seeds at 300,000/s on F, seed 6010 missed the 120 s. After an outage of 28 s, clients kept
the busiest shards saturated for two minutes. A follower with the same share as a leader never gains on
it. Seals also waited behind up to 64,000 requests in the log, so settlement reached its limit twice, and
the whole venue stopped for some seconds.

Five machines for each variant ran `--kinds kill_all`, seeds 301 to 305, for 200 s:

| Variant | Trading | All up | Samples at a lag over 100 epochs |
|---|---|---|---|
| F | 21 | 97 | 8 |
| F and `ProposalWindow` | 14 | over 120 in two runs | 1 |
| The same, with twice the weight for followers | 23 | 117 | 3 |

The window keeps settlement moving. By itself it made catching up worse: the stops had been the followers'
only chance. Weight for followers wins that back, so their weight now grows with their backlog, and
leaders keep a fifth of the budget.

With that weight, one run each unless two are given. A dagger marks a run whose last round was not seen.

| Seed | Trading | All up |
|---|---|---|
| 6010 | 21 and 15† | 63 and 105† |
| 4017, 4021 | 11, 20 | 69, 89 |
| 302, `kill_all` | 27 | 104 |
| 304, `kill_all` | 14 | **over 120** |

So the weight is not the whole cause, and these few runs do not show that it helps. In the failed run the
oldest requests were 75 s old when trading resumed, and the clients' backlog outlasted the 120 s. One to
three followers stayed behind throughout. Most cancels were then older than the ended-ID cache reaches, so
the followers probably waited for searches and not for the loop.

A smaller experiment supports that: four shards at 80,000/s, a sixteenth of the cache, and a heavily shared
machine. Followers over 1 MiB behind were suspended 90 times and for 865 ms in each MB of log, and leaders
10 times and for 80 ms. Such a follower now prefetches all the time, as a leader does, which gave 23 times
and 291 ms. That is one run each, with five and four samples; seed 304 was not run again. An index that
confirms an ID without decoding its block would remove the searches.

Those runs used a checker that misread self-trade cancels, so they say nothing about `MATCHING`.

Pacing a leader by its slowest follower was not built, because one slow machine would then slow the venue.
[catch-up-pacing.md](../consensus/catch-up-pacing.md) later built it, with bounds.

## A wrong answer on the way

One run of E violated `REFUSALS`. A client had reported an order as `unknown`. Other content under the same
ID was then rejected as a duplicate, which cleared the mark, and the next attempt of the order was
reported as `unavailable` although the order existed. The mark now covers the request's content.
