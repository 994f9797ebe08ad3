# Where the time goes with retries and random IDs

The flow has 48% passive orders, 34% aggressive ones, 14% cancels and 4% replaces. All IDs are random numbers, or in `resends` 30% are random text. Two requests in a hundred are followed by a retry of any age, and every 8 s all
clients repeat their last 600,000 requests at once. It runs at 3M/s, with the cluster and the load on 32 EPYC vCPUs. Every run that finished was verified.

## Beside the limit

*Before* is `f1030364`. *After* adds fixed heaps, packed UUIDs and index pages, [followers' pages](../decisions/history/followers-page-cache.md) and [hot admission](../decisions/performance/hot-admission.md).
Both are single profiled runs of the random numbers with one seed, beside builds. Those took 5 to 7 cores before and 1.5 after, so the pair overstates the gain.

| | Before, 36 s | After, 45 s | Limit | How the limit is counted |
|---|---|---|---|---|
| Served, M/s | 2.16 | 3.00 | 3.00 | The load is open loop. |
| Refused | 1,554,926 | 0 | 0 | |
| Typical acknowledgement, ms | 1,999 | 14 | 2.2 | [As for `open`](where-the-time-goes.md) |
| Slowest 1%, ms | 44,040 | 582 | About 40 | A storm precedes its clients' next orders. Its 600,000 retries take at least 1 µs each, on 15 loops. |
| Bytes written for a request | 179 | 166 | | 500 MB/s after, which is about what the disk writes |

| The slowest 1% of a shard, ms | Median shard | Last |
|---|---|---|
| Before | 16,187 | 50,594 |
| After | 165 | 1,393 |

## What the time is spent on

The mean of each step of a request, in ms:

| Step | Before | After | It waits for |
|---|---|---|---|
| The gateway's queue | 206 | 1.5 | The shard's window of requests in flight |
| Proposal | 334 | 6.6 | The leader's loop |
| Commit | 111 | 13.4 | A sync of 6.7 and 1.7, and the loop's time to apply earlier entries |
| Applying | 0.6 | 0.25 | |

Percent of the 15 matching loops:

| | Applying as follower | Applying as leader | Admission | Searches | Sockets and TLS | Other | Polling | Without a CPU |
|---|---|---|---|---|---|---|---|---|
| Before, the first 12 s | 18 | 11 | 11 | 7 | 9 | 5 | 5 | 35 |
| The same IDs without retries | 22 | 17 | 12 | 1 | 17 | 6 | 22 | 4 |
| After | 26 | 18 | 15 | 12 | 13 | 6 | 6 | 5 |

So the loops compute, and do not wait for the disk. Gateway loops were about two thirds busy.

## Why the last were last

Before, three things followed each other.

1. The largest shard needed more than a loop, and did not count as hot. It fell behind from the first second.
2. After 25 to 30 s, each matching node paused for about 1 s, and lost its leaders. That did not recur with fixed heaps.
3. The new leaders had dropped their blocks from the page cache, and large shards fell to a tenth of their rate.

After, the p99 of a second is 430 to 1,470 ms in 11 of the first 13 s, while the backlog of the step drains. Later it is 26 to 520 ms.
With 6% of the loops' time to spare, a storm or a misplaced shard takes seconds to drain.

## The target is missed

The target is 90 s with nothing refused and a p99 of 250 ms. No run met it, and the run above is the best. The others follow. Each has 12 s at a tenth of the rate before its burst, except the third, which has 20.

| Build | Flow | Steal, s | Served, M/s | Refused | Unknown | p50, ms | p99, ms | Remark |
|---|---|---|---|---|---|---|---|---|
| As *after* | Random numbers, 45 s | 45 | 2.72 | 74,936 | 0 | 180 | 22,938 | A quiet machine on another host, with nearly all loops full |
| `ceef6310` with hot admission | `resends`, 90 s | 101 | 1.94 | 246,598 | 0 | 16,777 | 100,663 | Beside builds. The load itself stopped for 2 to 4 s several times, and did not finish its schedule. |
| `ff81a42b` | Random numbers, 90 s | 166 | 2.39 | 0 | 0 | 28 | 51,118 | Beside builds and another cluster. All shards had the same p99 and a mean round trip of 24 ms, so probably one thread of the load fell behind. |

Release 0.4.0 and `9da3a9ba` then ran in turn on a machine of their own, whose host took a tenth to a third of its CPU time. Both collapsed, so these runs show no gain in the rate.

| Flow | Build | Steal, s | Served, M/s | Refused | Unknown | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| Random numbers, 90 s | `dcb685cb` | 2,754 | Stopped after 225 s, unverified | | | | 77,000 in a late second |
| | `9da3a9ba` | 2,272 | The same | | | | 79,000 in a late second |
| `resends`, 40 s | `dcb685cb` | 1,197 | 1.87 | 2,163,279 | 663,370 | 7,504 | 72,876 |
| | `9da3a9ba` | 907 | 1.85 | 662,152 | 1,760,427 | 7,176 | 62,652 |
| Random numbers, 30 s | `dcb685cb` | 612 | 2.43 | 467,402 | 75,243 | 449 | 41,943 |
| | `9da3a9ba` | 410 | 2.25 | 54,335 | 0 | 1,434 | 29,360 |

## What stands in the way

**The matching loops' total CPU time.** In the best run they polled for 6% of the time. On a quiet but slower host, nearly all 15 were full at 2.4 to 2.7M/s, so the flow needs 10 to 25% more than they have, and a margin for storms.
Free searches would give 12%. Applying takes 44%, and no other part of admission over 3%. Moving searches to followers or workers therefore cannot meet the target on one machine. Separate machines were not tried.
