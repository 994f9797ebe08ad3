# Why a shard with a backlog did not catch up

## Problem

`open` at 2.4M/s stalled for a few hundred ms at the step to the burst. For the rest of the run the median was 7 ms,
while the p99 grew to 4.7 s, on matching loops that were 55 to 75% busy. `hot-cancels` overloaded at 2M/s with
2 cores of history searches.

Temporary counters, which were not kept, sorted each search by its caller, the request that it found and that
request's age, and counted each wait of admission. They and the code showed three limits on a delayed shard:

1. **Orders that never rested were not in the ended-ID cache.** It took only day orders, but clients also cancel an
   IOC order that has filled. Caching every order that ends on entry, in a cache four times as large, cut the
   searches of `hot-cancels` from about 2 cores to 0.5. An eightfold cache alone left 1.75.
2. **The prefetch was outdated.** A held batch was scanned on arrival, up to 2.5 s before its admission. Meanwhile
   orders ended and caches evicted. A search that the scan had missed held its link for a loop iteration, one search
   at a time. In the run that counted them, the delayed leader had 200 to 800 such waits a second.
3. **The pipeline was 8,192 keys deep.** A cancel whose order is further back in flight waits for it to be applied.
   A commit under load took 13 to 25 ms, which allows about 330,000 to 630,000 keys a second.

## Changes

The scan now stays within 4,096 requests of the head. A history keeps 64 blocks in memory instead of 32, which doubles
the depth. A late cancel buys 2,048 cached IDs instead of 256, a shard runs 128 searches at once instead of 32, and a
held link admits 4,096 requests a turn instead of 512. None of these was measured alone.

The ended-ID cache costs up to 64 MiB for each event loop instead of 16, once late cancels have occurred.

## Measurements

Single runs with bursts of 12 or 13 s, on a 32-vCPU VM that lost 19 to 180 s to steal in each, on builds from `727c03e0`
with the counters. Nodes had `-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4 -XX:+UseTypeSpeculation`.
`open` includes a pause of one matching node for 0.6 s. Every run was verified.

| Flow | Build | Achieved | Refused | p99 | p99 in the last second | Cores for searches |
|---|---|---|---|---|---|---|
| `open`, 2.4M/s | Larger cache of all ended orders, longer turns | 2.36M/s | 581,589 | 5.1 s | 6.1 s | 0.45 |
| | All changes | 2.40M/s | 298 | 565 ms | 25 ms | 0.09 |
| | All changes, again | 2.40M/s | 0 | 207 ms | 17 ms | 0.07 |
| `hot-cancels`, 2M/s | Before | 1.58M/s | 2.3M | 15.3 s | 10.0 s | 2.26 |
| | Before, with an eightfold cache | 1.68M/s | 2.0M | 12.1 s | 8.8 s | 1.75 |
| | Larger cache of all ended orders, longer turns | 1.66M/s | 1.7M | 13.3 s | 10.0 s | 0.48 |
| | All changes | 1.73M/s | 1.6M | 10.9 s | 9.4 s | 0.52 |
| `resends`, 2M/s | All changes | 1.87M/s | 0.9M | 9.6 s | 9.9 s | 2.28 |

The second run of `open` also had a smaller stall at the step, so it is the weaker evidence.

## Wrong guesses and what lost

- **Cancels of refused orders.** I had designed a filter to answer them. The counters showed no such search, because
  a client's retries keep their order.
- **That the searches were the whole cause.** With three quarters of them gone, `hot-cancels` was hardly faster.
- **No limit on the depth for original IDs.** Replicas then suspended up to 140 times a second to read files, and
  `open` achieved 1.73M/s. That build also had the polling loops, and one node was much busier than the others in both
  of its runs, so the rate is not attributable. The suspensions alone rule it out.
- **A late cancel that enters the log without a search** was not built. Its effect depends on whether the ID is
  unused, and its answer would still delay the link; see [the verdicts](duplicate-verdicts.md).

The gateway's overload rule and the client's retries are unchanged, since `open` recovered without that.

## Open

- The hot shard of `hot-cancels` serves about 0.5M/s of the 0.7M/s offered. Its admission still waits for the depth
  about 600 times a second, but its commit time doubled with the depth, so its loop may be the limit. It was not profiled.
- In `resends`, each node's admission waits for 1,300 to 3,100 searches a second, and each node loads about 900 blocks a
  second. The rule that loads a block after two misses suits a storm, and may be waste for retries of any age.
- Admission still takes about 12% of a matching loop. [A later entry](grouped-admission.md) continues here.

## An undated repeat from an outdated session

One simulation in 1,000 failed because a repeat without a day got `trading_day_archived`, although a retained day had
its result. Such a request carries its session's day only as a lower bound, and the manual promises it the first result.
The answer must not depend on which session sends it. So the simulator was right, and the shard and the model in
`TradingDaysTest` were wrong. Without a retained result, the request is still refused.

The reported seed, 272 at `d0459129`, passed with and without the fix when run alone, so only the unit tests cover it.
