# Where the time goes with retries and random IDs

The flow has 48% passive orders, 34% aggressive ones, 14% cancels and 4% replaces. All IDs are random numbers, or in `resends` 30% are random text. Two requests in a hundred are followed by a retry of any age, and every 8 s all
clients repeat their last 600,000 requests at once. It runs at 3M/s, with the cluster and the load on 32 EPYC vCPUs. Every run was verified.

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
