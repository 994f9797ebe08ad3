# Refusing on arrival

## Problem

When a few shards fell behind, refusals had a p99 of 15 s. The target is 250 ms from the send, with other shards unaffected, and no refusal in a burst that the venue would absorb.

## Where the requests wait

`refusal_p99_ms` counts from the scheduled time, and so includes the wait in the load generator. A throwaway patch recorded each refusal's time from its send, and for one request in 16 how late it was due, sent and answered.
The runs had 32 vCPUs, of which builds and tests took 9 to 12, so they show where requests wait, and not the capacity. Each is one run, and all were verified.

| Flow at `f1030364`, 3M/s | Gateway's queue, mean and p99 | Leader's queue, mean | Refused | Unknown | First refusal |
|---|---|---|---|---|---|
| Random IDs with retries, 20 s | 265 ms, up to 5 s | 465 ms | 516,987 | 567,262 | |
| The same with only numeric IDs, 30 s | 252 ms, up to 5 s | | 634,952 | 315,342 | After 7 s |

The load retries in order. Its refusals had two causes:

1. A request that was not forwarded within 5 s was refused then. If a leader had moved meanwhile, it became `unknown`. The session's later requests passed through the leader's queue and the log, only to get `out_of_order`.
2. From then on, [each duplicate in the session's window caused another round of refusals](../../bugs/client/gaps-after-duplicates.md). In the second run, `out_of_order` went on for 45 s, and was the only reason in about half of them.

## Options

| Option | Outcome |
|---|---|
| Refuse on arrival what would wait over 3.5 s at the rate of the last second | **Chosen.** It needs a second of backlog and answers, so a stall or the step to a burst refuses nothing. |
| The same by the best tick's rate | Lost in `OverloadTest`: answers come in batches, so it underestimated the wait, and requests still expired. |
| The same limit for senders that retry in order | Not built. After a failover of 1.5 s, a leader at half its rate has an expected wait of 4.3 s, although no request waits over 2.5 s. They get 8 s, below the client's timeout, and only after 5 s of backlog. |
| Hold such a sender's requests beyond 5 s while the shard answers | **Chosen.** It would only send them again. The cost: if the shard's rate falls far after their arrival, they can reach the client's timeout, and end as `unknown` instead of `busy`. |
| Hold every sender's requests | Not built: a firm that does not retry prefers a refusal after 5 s to a later execution. |

## Results

| Flow | Refused | Unknown | From the send: p50, p99, longest | From the schedule: p99 |
|---|---|---|---|---|
| Random IDs with retries, the first run's seed | 26,636, none of them `out_of_order` | 0 | Under 10 ms, 210 ms, 3.2 s | 37 s |
| `hot-overload.toml` at 3.5M/s | 6.1M | 0 | Under 10 ms, 40 ms, 780 ms | 11 s |
| The same at 2.5M/s | 6.1M | 0 | Under 10 ms, 40 ms, 140 ms | 2.2 s |
| The same at 0.7M/s, with 8 shards on 6 CPUs | 3.9M | 0 | Under 10 ms, 50 ms, 160 ms | 36 ms |

The first row served 1.2M/s, against 1.9M/s before on a quieter machine, so it says nothing about the rate. Firms that drop their refusals were refused on arrival before too, and those rows have no counterpart.

At 2.5M/s, three of the five load threads kept their schedule for the other shards. After the first second, none of those sampled requests took over 250 ms. The two other threads were 2 s late
for all shards alike, before the send, which is the run's whole p99.

## What stands in the way

- **From the schedule, the target is missed.** A sender that retries in order never drops its backlog, so each refusal of an overload that lasts is late by that backlog. Only enough capacity ends it.
- **The onset.** In the run at 2.5M/s, refusals began after 2.3 s, and the hot shard's requests waited for up to 3.1 s. Until then an overload looks like a failover, which must refuse nothing.
- **Shards that share a CPU with the overloaded one.** With one loop for each node on 6 shared CPUs, half of the other shards' requests took 0.25 to 1.6 s for five seconds, although they were sent on time and the hot shard's took under 0.5 s. I did not
  find the cause. The loops were 49 to 61% busy, at a load average of 75.
- A request of a firm that does not retry is still refused after 5 s if the shard's rate falls after its arrival.
