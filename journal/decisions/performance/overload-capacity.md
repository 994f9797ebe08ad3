# What a cluster serves under overload

Continues [gateway-overload.md](../gateway/gateway-overload.md), where one pair of runs served 84% of the capacity. The target is 90%.

## Method

On 8 vCPUs, 12 shards and the ledger share five CPUs, the gateway has one and the load two, with 32 connections. Capacity is the rate of
a closed loop with 200,000 requests pending. Clients either retry refusals, or drop them, which `load` did only for these runs.

**Separate runs cannot be compared** (a4507008). They gave 70% and 66% on new clusters, and 49% and 27% on a reused one with few resting orders,
while the same machine's closed loop ranged from 347,000 to 1,145,000/s over builds and runs. Those builds also preceded a1bc1c6c, and lookup threads took up to
19% of the matching nodes' samples. I did not repeat the reused cluster.

So one run now has a closed loop for 6 s before and after 10 s of overload (d3c05b46), after 14 s of warm-up.

## Results

Thousands a second. After retries, the second closed loop first drains their backlog.

| Flow and offered rate | Client | Before | Overload | After | Of the mean |
|---|---|---|---|---|---|
| `open`, 2.0M/s | Drops | 1,082 | 1,107 | 1,145 | 99% |
| 2.2M/s | Drops | 915 | 977 | 1,046 | 100% |
| 2.2M/s | Drops | 845 | 977 | 1,023 | 105% |
| 2.0M/s | Retries | 1,020 | 1,213 | 1,139 | 112% |
| 2.2M/s | Retries | 853 | 975 | 1,023 | 104% |
| 2.2M/s | Retries | 985 | 1,021 | 995 | 103% |
| 90% on one instrument, 2.0M/s | Drops | 928 | 885 | 782 | 103% |
| | Drops | 816 | 735 | 790 | 91% |
| | Retries | 1,027 | 860 | 1,061 | **82%** |
| With 52 s of steal time | Retries | 854 | 709 | 435 | **83%** of the first |
| The same without cancels and replaces | Drops | 753 | 953 | 968 | 111% |
| | Retries | 790 | 970 | 1,054 | 105% |

A share can exceed 100%, because the closed loop waits for its slowest shard, while refusals let the others serve more.

With `open` and clients that drop, admitted requests took about 270 ms, no cancel was refused, and the p99 was 9 to 13 ms in the first whole second
afterwards. Refusals start only after a second, so the queue that has grown by then gives a p99 of 2 to 3 s for the next three.

**One hot instrument with retrying clients misses the target.** Their cancels wait for seconds behind refused orders, and then name
orders that ended long ago. In one such run, lookup threads took 23% of the matching nodes' samples, on the same five CPUs. Without cancels
the loss disappears. Wrong guess: that all sessions suspend at once after a refusal and leave the shard idle.

## Cancels were refused

In the first hot run, 95,154 cancels were refused. A credential may hold 262,144 requests of a shard, which a fast shard answers in 300 ms.
So the overload rule, which needs a queue of 700 ms, never started, and the fixed limit treated cancels like orders. The client library's
`maxPendingPerShard` did the same.

| Option | Verdict |
|---|---|
| Exempt cancels from the limits | Not built: a flood of cancels would have no bound |
| Lower the limits for orders | Not built: stalls would cause refusals sooner |
| A quarter more space for cancels | Chosen. The second hot run refused 2.9M orders and no cancel |

The limit of 16,384 for a session is part of the protocol, and stays. A cancel beyond it waits in the client.
