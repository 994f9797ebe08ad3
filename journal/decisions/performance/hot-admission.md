# A leader is hot if its admission is

## Problem

With random IDs and 2% old retries, the largest shard gets 400,000 requests/s. Admission and searches then take more of its loop than applying. A leader was [hot](entry-drafts.md) from 600,000 requests/s, or when it applied for 40% of the time.
A full loop reaches neither, so that shard fell behind from the first second and hardly ever drafted. [The table of this flow](../../runs/retries-time.md) has the runs.

## Options

| Option | Verdict |
|---|---|
| Hot at 55% for applying and admission together | [Removed earlier](../history/unordered-ids.md), after one bad run of `wide-books` |
| Hot at 30% for admission, wherever it runs | Built. Better for random IDs, and again worse in one run of `wide-books`. |
| The same, but only if admission also takes longer than applying | Built in `c592a2f5`, and [removed again](#why-it-was-removed). Drafts move only admission, so they help only where that is the larger part. |
| Followers run the searches | Not built. On one machine they use the same CPUs. Only the two loops that follow the hot shard have time, and its searches are a fifth of one loop, which drafts already move. |
| More workers for searches | Not built. With warm pages the workers take 0.1 to 0.2 cores, and the loops 1.8. Workers share six CPUs with the logs' writers and the ledger. |
| New orders pass a retry | Not built. Until its block is read, the request may be a new order, which must be decided in send order. A search on the loop holds nothing up anyway. |
| A cache of the searches' results | Not built. The load draws its old retries from 330,000 requests, so it would gain what real traffic does not. |
| Weigh a leader as four followers in the balancer | Not built. That is the measured ratio here, against two in its model, but it changes every flow, and there were no runs to spare. |

## What it gained

One pair each at 3M/s on 32 quiet EPYC vCPUs, with the second option. Both builds had fixed heaps and the [followers' pages](../history/followers-page-cache.md). All runs were verified.

| Flow | Build | Steal, s | Served, M/s | Largest shard, thousands/s | Refused | p99, ms | Median shard's p99, ms |
|---|---|---|---|---|---|---|---|
| Random numbers, 45 s | Without | 74 | 2.60 | 74 to 232 for 35 s | 80,048 | 29,622 | 2,392 |
| | With | 45 | 2.72 | 208 to 380 for 30 s | 74,936 | 22,938 | 975 |
| `resends`, 45 s | Without | 82 | 2.39 | 147 to 230 for 40 s | 202,672 | 33,817 | 659 |
| | With | 2 | 2.42 | 414 to 538 for 25 s | 121,396 | 28,180 | 3,883 |
| `wide-books`, 25 s | Without | 6 | 3.00 | 392 | 0 | 1,028 | 47 |
| | With | 1 | 3.00 | 388 to 582 | 1,243 | 4,850 | 340 |

So the rule serves the hot shard, and creates no capacity: on that host nearly every loop was full with it. In the last run, one node's loops were all full and a node counted as slow.
I did not record whether the rule had caused that, and the chosen option was not run with `wide-books`.

## Cost

In an overload, the drafts take time from the node's other loops, so the hot shard's backlog moves to other shards. In `resends`, the median shard's p99 rose from 0.7 to 3.9 s.
The hot shard's share of the served bytes also rises, until it gets a loop of its own. In that run, this loop was 45 to 79% busy on the three nodes while nearly all others were full.

## Why it was removed

The third option then ran with `wide-books` at 3M/s for 20 s on `ffa3e261`, in turn with a copy that lacked the rule. All runs were verified.

| Seed | Rule | Steal, s | Refused | p99, ms | Median shard's p99, ms |
|---|---|---|---|---|---|
| 1 | With | 10 | 53,349 | 7,012 | 301 |
| | Without | 1 | 0 | 64 | 19 |
| 2 | With | 5 | 0 | 2,081 | 226 |
| | Without | 1 | 0 | 3,129 | 51 |

Two more runs with the rule had a p99 of 10 and 11 s, at 72 and 3 s of steal, and refused requests. `f1030364` had 29 s and 0.6 s in turn with them, at 33 and 6 s of steal.
So the rule probably breaks a flow that can hold without it, and helps one that collapses all the same: with it, random numbers and retries for 90 s served 2.77M/s, refused 537,390 requests and had a p99 of 29 s, at 21 s of steal.
The *after* figures of [that flow's table](../../runs/retries-time.md) include the rule.

## Wrong guesses

- **That a few leaders' searches are the whole cause.** They are 12% of all loops. Without any retry, the largest shard still fell behind while one loop of its node was full and the others 70% busy, and a pause of 1.1 s then moved a third of the leaders.
- **That a low priority keeps builds out of a measurement.** The scheduler groups processes by session, so builds took a third of the loops' time in the first run.
