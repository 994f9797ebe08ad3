# Overload, silent gateways and the gateway's handlers

## Problem

A gateway's queues had fixed sizes. One credential could hold 65,536 requests for a shard on a loop: 390 ms of a
shard at 1M/s, so a short stall caused refusals, but several seconds of a slow shard, so overload caused long queues.
A paused gateway cost its clients 2.6 s. The handlers took about 600 ns a request against a budget of 300.

All cluster figures are single runs on one 32-vCPU AMD EPYC virtual machine, on builds that also held other changes.

## Telling overload from a stall

| Option | Verdict |
|---|---|
| Refuse above a queue delay, as CoDel does | Not built: after a stall of 500 ms at 90% load, the delay stays high for seconds although the queue shrinks |
| Also refuse when a long queue does not shrink | Not built: it would refuse a client that keeps a fixed window full, which overloads nothing |
| Growth in both halves of the last second | Refused orders after a burst of 400 ms that covered the middle of the window |
| Growth in three parts, and a queue of 700 ms at the mean rate (a7f774b1) | Refused orders of a shard that was slow for the first 700 ms of a burst. The mean also includes the time before the burst |
| Growth from the window's first tick on, and a queue of 700 ms at the best tick's rate | Chosen |

A false refusal costs more than a late one, so each correction made the rule more cautious. `OverloadTest` holds the
cases. The queue's delay comes from its length and the answer rate, so no batch needs a time.

Once the gateway has refused a request, the client's later ones require it as their predecessor. They used to pass
through the log of three replicas only to be refused there. The gateway now refuses them. This was not measured alone.

In `OverloadTest`, with clients that do not retry, a shard offered twice its capacity serves over 95% of it and queues
under 250 ms. **On a cluster, the target of 90% is not shown.** There, `load` sent 90% of `open` to one instrument:

| Rule | Offered | Served, thousands a second | Refused | Ack p99 |
|---|---|---|---|---|
| a7f774b1 | 2.4M/s for 6 s | 571 to 884, mean 790; 870 and 884 in the last seconds, with few refusals | 2.7M | 14.2 s |
| Chosen | 1.9M/s for 4 s | 302 to 637, mean 532 | 988,000 | 11.3 s |
| None | 1.9M/s for 4 s | 435 to 803, mean 630 | 1,195 | 8.7 s |

The last two ran in turn, while the machine was slow: `open` at 1.2M/s had a median of 29 ms between them. One pair cannot
tell whether the 16% is noise, or the cost of the retries on a shared machine. `load` retries every refusal and counts
latency from the scheduled time, so refusing cannot improve its figures; the next step is a mode that does not retry.
With the first rule, the mean round trip to the shard was 163 ms. With the chosen one it was 365 ms after 477 ms in the
gateway, against 340 and 634 ms without a limit. Refusals came in waves, so the limit may have ended and started again.

With a7f774b1, `open` at 2.5M/s also reached the limit in its second second. It then stayed about 350,000 requests behind,
and its p99 rose to 4 s while the median fell to 12 ms. A retrying session waits for its requests in flight after each
refusal, so the delay probably falls on the busiest sessions. That run led to the chosen rule, and was not repeated.

## A silent gateway

Lowering `heartbeatTimeout` would have made 40,000 idle sessions send heartbeats every 150 ms. Instead, only a session
that awaits answers sends one after a silent tick of 50 ms, and leaves five ticks later. The price is that a gateway's
pause of over 250 to 350 ms moves its busy sessions. Their requests are sent again, so none fails.

With one of two gateways paused for 2 s under `open` at 1.2M/s, 172,000 requests were in flight there, which is 290 ms
of its flow. None was refused, and the run was verified. The slowest acknowledgement took 868 ms, so **the target of
500 ms is met for detection only**. The rest is the handshakes, the resend and the backlog on one gateway, not timed apart.

## Catching up

A congested session asked every shard's leader for a page of history, although the gateway held all that it had missed.
It now gets those reports directly. Pages double up to 512 KiB while a cursor stays behind, and a session that awaits a
late shard is not paused for a move. Tests show each effect; none was timed on a cluster.

## CPU time: the budget is still missed

Profiles of `open` at 2.5M/s, in ns a request. The later run also had packed requests and results, and refusals on one
shard, so it overstates the cost of requests.

| | Before | After |
|---|---|---|
| Requests | 227 | 241 |
| Results | 105 | 110 |
| Reports | 187 | 166 |
| Of which, prefetching subscribers | about 60 to 100 | 36 |
| Nets | 36 | 40 |
| Whole loop, with sockets and TLS | 1,990 | 1,800 |

An epoch's nets held a loop for about 1.5 ms. They now come in parts of 16 KiB, about 0.15 ms each by the same profile.

**Wrong guess: that subscriptions lag.** The profile gave 3% to `ShardFeed.startLagging`, but as its own samples, with none
in the map that it calls. So these are most likely the cache misses of the prefetch that followed it in the compiled code.

`GatewayBenchmark`, in the module's tests, times the handlers alone: 265 ns a request with warm caches (120 for the
request, 42 for its result and 103 for two fills). In a cluster, the same code takes twice as long. Fourteen copies at
once, with 4 MiB of evictions between stages, took 254 to 456 ns depending on their CPU, so only ratios within a run
can be compared. Each variant ran four times.

| Variant | Fills' time over requests' time | Kept |
|---|---|---|
| 95f87ebe | 0.95 to 1.04 | |
| Without prefetching subscribers | 1.13 to 1.21 | No |
| Prefetching while parsing, as before | 0.96 to 1.07 | No; within the noise |
| Reading each subscription's cursor, as before | 0.94 to 1.08 | No; within the noise |
| A typed array of subscribers instead of a list | 0.93 to 1.02 | Yes; within the noise |
| No prefetching of a batch's buffer | 1.01 to 1.08, at most 5% off requests | No |
| A field for the shard's open batch | 0.99 to 1.08, at most 5% off requests | No; it needs invalidation in four methods |

The profile is flat: no method exceeds 7% of the handlers. A request touches about 13 cache lines of its shard, and a
result or report about 10 of its session, between system calls that evict them. Sorting a frame's reports by session was
not built, because a frame holds about 15 reports for 43 sessions. Longer iterations would amortize those misses, and
also the `send` and `recv` calls that take 41% of a loop.

## Refusing by instrument

A queue of 200 ms delayed the hot instrument's neighbors as long, and refused their orders too. The limit is now 20 ms, and
applies only to instruments above their max-min fair share of the offered requests.

| Option | Verdict |
|---|---|
| Let other instruments overtake the hot one | Not built: a session's requests for one shard are ordered |
| 20 ms of the last second's best rate, doubled while the shard starves | With a round trip of 80 ms it went on refusing at half the capacity, because the measured rate had followed the offered one down |
| The capacity is the best second since the limit started, and nothing is refused while less is offered | Chosen |
| An earlier start | Not built: it would refuse the bursts and cold starts that `OverloadTest` holds. So the first 2 s of an overload delay the whole shard. |

**Wrong guess: that the limit started at all on a fast shard.** The fixed limits of sessions and credentials stopped the queue's growth first,
and it stayed at its longest. Their refusals now count as growth. The load generator hid the same fault: it postponed orders
before the queue had grown for a second, so with `drop_refused_requests` it has four times the space.

`OverloadTest` shows a neighbor served within 50 ms and 95% of the capacity. **On a cluster, the 50 ms are not shown.** `hot-overload.toml` at 3.5M/s
offers one instrument 2.8M/s. Both runs were on 32 vCPUs and verified, and the figures are those of the 7 s after the onset.

| Steal, s | The hot instrument served | Refusals of other instruments | Ack p50 | p99 of its neighbors | Median of the shards' p99 |
|---|---|---|---|---|---|
| 349 | 0.55M/s | 0 | 49 ms | 807 ms | 225 ms |
| 141 | About 0.9M/s | 0 | 33 ms | 11.4 s | 332 ms |

In the second run, two seconds had a p99 of 35 and 47 ms, but part of the flow waited for seconds and arrived after the burst. I did not find out why. A cancel of a
dropped order needs a search of the history, which holds its stream, so the busiest sessions may have filled their windows.
