# One link for each pair of processes

## Problem

Every gateway loop had a socket to every matching loop. On 11 machines that made 150 links, and `normal` had a p99 of
82 to 130 ms even with [paced writes](packet-limits.md). A skeleton of the order path with 6 links had 17 ms on
another set of machines.

Times below are the ack p50 and p99 in ms, one run each unless several are listed. The 11 machines are three matching,
two gateway and one load machine of 8 cores and five ledger machines of 2, joined by tunnels. Steal time of up to 4 cores
came and went on them, and often mattered more than the setting under test. After the first runs I replaced the two
machines with the most steal.

## Who owns the socket

Commit 070d67fd has all of these behind switches.

| Design | `normal` on 11 machines | `open` at 3M/s on loopback |
|---|---|---|
| A socket for each pair of loops (kept for one host) | 36, 83 | 6.8, 25 |
| One for each pair of processes, on its own thread (kept for several hosts) | 22, 51* | 18, 79 |
| The same, with pinned and polling loops | 25, 59* | |
| The same, but the polling loops own the links | 19, 45* | |
| One for each gateway loop and matching node, relayed by a matching loop | | 6.2, 35 |

\* The write rates changed every 5 s within the run. The last two had three load threads instead of one.

On loopback the link thread cut the packets from 500,000 to 286,000 a second. But it has no CPU of its own there, and
the shard's round trip rose from 4 to 16 ms. **A wrong guess: that fewer links would relieve the gateway loops.** With
3 links instead of 18 they were 81 to 90% busy instead of 79 to 87%, and the packet count did not change.

Between hosts, the owners did not differ by more than the noise. The separate thread won because a stalled loop then
cannot delay another loop's heartbeats. The handoff uses the loops' own task queues, with pooled segments as tasks. Each
service has its own link, so heartbeats never wait behind log entries or their retransmission. Streams within a link are
not scheduled fairly: a burst of one can delay the others by its window of 4 MiB.

## Batches

A stream is flushed in every iteration, so the gateway no longer collected requests while a link waited for its turn.
At 2M/s, near the matching machines' limit, the shared link then lost to direct sockets. A gateway loop now forms batches
at most once in a round trip. That adds 0.7 ms at 300,000/s.

| `open` at 2M/s | p50 | p99 |
|---|---|---|
| Direct sockets | 38 | 453 |
| Shared, no interval | 87, 41 | 6,095, 414 |
| Shared, with the interval: the median second, as the run was stopped before its report | 27 | About 100 |
| The same, with 2.6 cores of steal on a matching machine | 70 | 7,668 |

These runs do not prove the gain. All of them had 88,000 to 802,000 unknown results. In an overloaded run the gateways
logged hundreds of extra logons, because clients [left a gateway after 200 ms of silence](../gateway/silent-gateways.md#the-limit-of-200-ms-was-unsafe).
At 3M/s offered, 2.2M/s were served. No load reported `no_leader`. Leaders did change under
load, and I did not separate the balancer's transfers from elections.

## Rates at 300,000/s

Each setting had six to eight seconds within one run. These are their medians.

| Setting | p50, p99 |
|---|---|
| 4, 8 or 16 link writes in 2 ms | 22, 35; 21, 38; 21, 36 |
| 32, 64 or 128 client writes in 2 ms, three load threads | 24, 43; 18, 30; 22, 52 |
| A waiting loop sleeps 0.14 or 0.5 ms | 23, 47; 22, 47 |
| 2, 4 or 8 entries in flight | 23, 47; 22, 75; 21, 49 |

The existing rule already gives about 45 client writes in 2 ms here, so it stayed for hosts of 8 cores.

## Pinning on a deployed host

`deploy` gives two thirds of a host's cores to loops, and a process pins only with two CPUs for each loop. So deployed nodes neither pin nor
poll. Commit 55d87f9f applied that rule only under a CPU quota. These pairs ran alternately, with warmed-up nodes, for 8 s at 300,000/s
and then 20 s at 2M/s.

| Loops | 300,000/s | 2M/s |
|---|---|---|
| Pinned and polling | 29, 76; 20, 33; 28, 53 | 36, 360; 25, 85; 34, 162 |
| Not pinned (kept) | 24, 60; 17, 27; 20, 35 | 42, 185; 27, 122; 27, 98 |

**A wrong guess: that less busy loops mean lower latency.** In a first pair at 2M/s, pinned matching loops were 18 to 38% busy instead of 35 to
83%, and I committed the change on that. The pairs above led to its revert. Polling leaves three CPUs for the link thread, the log, the workers
and these machines' network tunnel, which may be the cause. Larger hosts and hardware networks were not measured.

## 40,000 connections

`open` at 3M/s for 20 s, on 12 matching machines of 6 cores, 5 ledger machines of 4, and 40 gateways and 32 load
machines of 3 cores and one loop. Seeds differ between most rows, and the builds by a few other commits.

| Links | Client writes in a round trip | TCP | p50 | p99 | Refused, unknown |
|---|---|---|---|---|---|
| Direct, 40 s | 32, with a round of 10 ms | BBR | 103 | 10,420 | 810,613, 792 |
| Shared, 40 s | The same | BBR | About 90 | Up to 15,204 in a second | 35,530 timeouts; stopped after 30 s of draining |
| Shared | The same | Reno | 109 | 4,588 | 275,880, 849 |
| Direct | 16, with a round of 86 ms | BBR | 135 | 3,244 | 300,236, 45 |
| Shared | The same | BBR | 122 | 17,826 | 1,236,102, 1 |
| Shared | 26, with a round of 53 ms | BBR | 89 | 436 | 2,161, 146 |
| Shared | 16, with a round of 86 ms | Reno | 107 | 232 | 0, 0 |
| Direct | 16, with a round of 57 round trips | Reno | 107 | 258 | 0, 684 |
| Shared, the same seed | The same | Reno | | 215 to 352 in a second | 0, 0; stopped before its report |
| Shared (kept), three runs | 16, with a round of 64 round trips | Reno | 106, 90, 97 | 305, 268, 311 | 0; 4,179, 982, 404 |

- **The longest round overrode the pacing.** It grew with the loop count, so a one-loop process could write 1,000
  connections every 10 ms. Gateways made 28,000 writes a second, and requests waited up to 22 ms in their queues.
  The backoff hardly ever started, because little was lost.
- **BBR.** Its window follows the shortest round trip, about 1 ms here, while busy sockets measured 5 to 60 ms. Every run
  with paced writes and BBR refused requests, and none of six with Reno did. I did not catch the starved socket in those runs,
  so the mechanism is inferred. On 11 machines Reno gave a p99 of 36 against 44 ms at 300,000/s, and no gain at 2M/s. CUBIC was
  not tried, because Linux need not permit it without privileges. A long path with random loss, where BBR should win, was not
  measured.
- **A wrong guess: that the links would matter most at this size.** With one loop in each gateway, both designs are equal.
  Most of the latency is the clients' turns.

The longer round costs a loop with over a thousand busy connections up to 64 round trips in each direction, even on a
network without a packet limit. That case was not measured.

## Result on 11 machines

`normal` for 20 s with default settings, alternately. All six runs of the product verified, with nothing refused or unknown.

| Build | p50 | p99 |
|---|---|---|
| c65f4d68 | 29, 29, 23 | 62, 56, 53 |
| These changes, with the warm-up and other work of the same day | 23, 23, 19 | 49, 44, 43 |
| The skeleton for 10 s, links every 0.5 ms and clients every 4 ms | 13, 12, 14 | 146, 121, 113 |
| Its median second in the last five | | 24, 23, 39 |

I do not know why the skeleton's first five seconds were slow. Its other settings, tried on the first machines, had a p99 of
52 to 106 ms. Against its steady seconds the product takes about twice as long, so the target of 1.5 times is missed. The
gateway's queue and the shard's round trip fell from 12-19 to 8 ms. The other 11 ms are the clients' turns and their round trip.
