# Why a backlog lowered the served rate

## Problem

In every failing flow, a stall or one slow shard became a backlog, requests were refused, and the p99 reached 10 s. `quoting` at 5M/s served 4.86M/s and
refused 4.5M requests, and `open` at 4.5M/s served 4.38M/s. Unless noted, the figures below are single runs of 14 to 16 s on 32 AMD EPYC vCPUs, and were verified.

## The overload limit starved the shards of retrying clients

The limit shortens a queue to 20 ms, and grew only while the shard served under 70% of its capacity. A retrying client stops at a refusal, waits for its window and
sends it again. On a saturated loop the round trip alone was 60 ms. Such clients also never stop offering their backlog, so the limit never ended.

| Build | Flow | Steal, s | Served, M/s | Refused | Ack p99, ms |
|---|---|---|---|---|---|
| `a22144ae`, on another host | `quoting`, 5M/s | 6, 5, 1 | 4.97, 4.99, 5.00 | 945,493, 353,473, 0 | 2,359, 1,425, 135 |
| `203681f7` with the limit disabled | The same, profiled | 44 | 4.97 | 0 | 708 |
| The same | `open`, 4.5M/s, profiled | 6 | 4.47 | 0 | 2,457 |
| `661d8baf`, with the first fixes below and a better balance of loops | `quoting`, 5M/s | 29 | 4.99 | 0 | 675 |

These runs were not alternated, so they show that the refusals ended, and not by how much the rate rose.

| Option | Verdict |
|---|---|
| Exempt the requests that require their predecessor | Not built: other credentials would wait for a whole window, 150 ms of a hot shard |
| Hold them in a backlog for each session | Not built: it needs a second accounting beside the credential's window |
| Hold them in their credential's backlog, while another credential uses the shard | Chosen |

## Ended IDs were indexed lazily

A late cancel scanned a generation, and after eight such scans linked all of its keys. A trace of `open` at 3M/s showed this as the longest stalls of the matching loops, 17 to 42 ms.
On a hot leader, scans took 45 ns for each request and linking 25. Keys are now linked as they are added, in groups of 64. [The earlier entry](../matching/late-cancels.md) had chosen laziness by
mean cost alone. The gain was not measured apart. Generations that grow with the depth of the lookups were not built, because they would not keep 10 s.

## The load generator made its own backlog

- A shard's postponed orders left at 1,024 in a tick, and its new orders queued behind them. With iterations of 2 ms that is less than a hot instrument gets. With `hot-overload.toml` at 3M/s,
  the median was 24 ms and the p99 stayed at 3.6 s, although the gateways' queues were short. **The earlier guess, that held streams filled the sessions' windows, was wrong for this flow.**
- Cancels went on while orders were postponed, used up the resting orders, and then became new orders. One collapsed run of `quoting` ended with 14.7M resting orders instead of 2M.

## Refused orders leave gaps in rising IDs

The cancel or resend of a dropped order names an unused ID within its firm's unindexed range. That took a search of about 50 times an order's cost, 61% of an overloaded leader in one
profile on a disturbed machine. `UnusedIdFilter` answers it from memory.

| Step | Observation, with 28% cancels and replaces on one overloaded instrument |
|---|---|
| Two generations | Up to 3,300 searches a second remained, for gaps that were over 500,000 IDs back. It now keeps eight. |
| The cache of ended IDs was asked first | Its chains took 21% of the leader, and the filter 10%. The filter is now asked first, and adds its keys in groups. |

Refusing the cancel of an order that the gateway has refused was not built: the order may exist from an earlier attempt, and cancels must pass.

## The limit rose to 200 ms without starvation

With `hot-overload.toml` at 4M/s and 55 s of steal, the hot instrument served 1.05M/s, and its neighbours had a p99 of 477 ms. Requests waited at the leader, so it was not starved. The likely cause is that each gateway
loop compared its answers with its own best second, although the loops' shares shift. The limit now follows the loop's current rate and the unloaded round trip, and doubles only after two ticks below 75% of the capacity.
A threshold of 50% served 62% of the capacity in `OverloadTest`, once the round trip had grown from 10 to 80 ms.

## A backlog now drains at the full rate

`backlog.toml` at `661d8baf` offers 3.6M/s of `open`, and 6.3M/s for 2 s. It served 5.07 and 5.24M/s in two seconds while it was behind, and refused nothing. The p99 was 27 ms in the third second
after the excess. The shards' queues stayed short, so the load generator's threads set that rate.

**Wrong guess: that a hot leader loses a fifth with a long queue.** It served 1.10M/s with one and 1.39M/s without, but the first run had 190,000 orders in its book and the second almost none.

## The pace of the edge gains nothing

All processes changed their setting every 268 ms during `open` at 3M/s, with 25 s of steal. Figures are milliseconds over about 16 periods.

| Setting | Median p50 | Quartiles of the p99 |
|---|---|---|
| `--send-interval 500` | 6.0 | 10.1, 13.3, 18.7 |
| That, and gateways write to clients 40% more often | 6.1 | 10.2, 11.3, 23.8 |
| That, and clients too | 6.6 | 11.1, 12.7, 22.4 |
| `--send-interval 500`, and gateways write to shards twice as often | 6.2 | 11.2, 16.7, 21.4 |
| The default of 100 µs | 5.7 | 9.7, 11.7, 18.0 |
| That, and clients write 30% less often | 6.3 | 11.3, 14.6, 30.2 |

## The final build misses the targets of latency

One run each at `e056fbf5`, on a host with heavy steal. All were verified. The rows of one instrument are the 6 or 7 s after the onset, with clients that drop refusals.

| Flow | Steal, s | Served | Ack p50, p99 in ms | Remark |
|---|---|---|---|---|
| `hot-overload.toml`, 3.5M/s | 298 | 0.73M/s on the instrument | 60, 696 | Only that instrument was refused. Its neighbours' p99 was 774 ms, and the p99 was 15 ms in the second after the end. |
| The same, with each matching node paused for 0.5 s in turn | 111 | 0.89M/s | 41, 1,949 | |
| 2M/s on one instrument, 28% of them cancels and replaces | 93 | 0.64M/s | 892, 5,963 | Cancels pass, and took most of the capacity. |
| `quoting`, 5M/s for 90 s | 164 | 4.91M/s | 60, 12,517 | 564,687 were refused. Matching loops were 88 to 97% busy. |

The instrument's capacity on that host was not measured, so the 90% are not shown.

On 16 CPUs, two runs of an overloaded instrument with the mix of `open` fell to under a fifth of its rate, with 60% of the leader's time in searches. A third stayed stable, and its hot leader did not change. The likely cause
is a new leader without the caches of IDs, so followers now keep them while firms cancel refused orders. The run with pauses above did not fall so far, but has no counterpart without that change.

## Open

- `quoting` at 5M/s keeps all matching loops 85 to 95% busy, and the gateways' 67%. Release 0.2.0 probably owed its p99 of 10.6 ms to 18 matching loops instead of [15](stalls.md); the two were not compared.
- The limit still needs about 2 s to have an effect. `OverloadTest` requires that a burst of 400 ms and a cold start of 700 ms refuse nothing, and until then an overload looks the same.
