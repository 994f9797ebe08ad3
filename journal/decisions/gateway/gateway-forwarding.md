# Forwarding bytes, and the edge's own tail latency

Continues [edge-cpu.md](../performance/edge-cpu.md), [load-cost.md](../testing/load-cost.md) and [session-balancing.md](session-balancing.md).

## Problem

At 3M/s, a request took 410 ns of a gateway's logic and 480 to 530 ns of the load's. The budgets for 6M/s are 120 and 200.
**Both are still missed**, at about 290 and 450. Session moves, epochs and collections were suspected of setting the p99.

## Method

Four runs at 3M/s on an idle 32-vCPU machine had a temporary counter of each loop step's duration, which was not kept. Their
builds also held other changes. Benchmarks ran on 8 vCPUs whose speed changed by up to a factor of two between runs.

## The gateway's CPU time

A report followed nine pointers from its firm to its connection's output, repeated the congestion check, and was parsed twice.
141ecdd0 made three changes, each to one stage:

- A table maps a firm to its only subscriber's slot, and the report is copied undecoded into that slot's 4 KiB block of
  one array. The session is checked when its block opens, and the block becomes a frame just before the socket is written.
- Results go to the same block, and counts of unanswered requests are one flat array.
- A queue computes, when it opens a batch, how many requests can reach no limit.

| ns a request | Requests | Results | Reports | All logic |
|---|---|---|---|---|
| `GatewayBenchmark 1024`, five alternating runs, before | 113 to 121 | 44 to 49 | 110 to 125 | 277, 281, 292, 267, 294 |
| After | 70 to 98 | 28 to 39 | 37 to 54 | 135, 164, 182, 191, 148 |
| Three earlier pairs, before | 103 to 123 | 40 to 49 | 89 to 124 | 232, 296, 261 |
| After | 77 to 109 | 30 to 44 | 41 to 56 | 209, 203, 148 |
| Profile of `open` at 3M/s, one run, before | 141 | 64 | 146 | 412 |
| After; this profile has 7% fewer samples in all | 119 | 44 | 48 | 277 |

Reports gain a factor of two to three. The other two gains are within the noise of the earlier pairs. Logic is now 23% of a
gateway loop, and `send`, `recv` and TLS are 54%.

**The first version had a defect.** It stored the unchecked requests' limit as a queue length. Results lower that length, so a
batch could exceed 256 requests, and the leader closed the link at each resend. The simulator writes links in every iteration,
so its tests passed, and the first real cluster failed. `OverloadTest` now pauses the gateway to get that order.

| Option | Verdict |
|---|---|
| Forward packed requests, and let the leader encode log records | Not built: it moves 30 ns to the scarcer matching loops |
| Write firm and instrument, and price and quantity, with one store each | Requests' time over results' time fell from about 2.5 to 2.45. Not kept |
| Keep a copy of sent batches in one ring, so that open batches stay in the cache | Not built: their misses are about 40 ns, and timeouts release batches out of order |

## The load's CPU time

Its profile is flat: no method exceeds 2.5% of a loop. I made packed reports find their offsets by one multiplication, removed enum
lookups from fills, and converted text IDs eight digits at a time. The profile's decoding fell from 77 to 66 ns, but untouched
stages fell by 1 to 14% too. **`LoadCostBenchmark` cannot show a gain.** Medians of five rounds, in three runs:

| ns a request | `open` | `text-ids` |
|---|---|---|
| Before | 357, 436, 373 | 575, 701, 652 |
| After | 349, 397, 453 | 581, 644, 615 |
| Also checking 256 answers at a time instead of 64; not kept | 387, 462, 466 | 564, 564, 591 |

Generating each connection's requests at its write would save about 50 ns by the profile, and was not built. Nothing that I
found approaches 200 ns while each order keeps its record.

## Wrong guess: that session moves set the p99

No session moved during a steady burst in any of the four runs. Loops become even while the books are filled, and stay so.
Those moves paused a session for 0.2 to 2.6 ms on a warm cluster, and for 20 to 43 ms on a cold one. When the flow changed at 3M/s,
15 sessions moved once and paused for 40 ms. That delays under 0.01% of a burst of 90 s, so moving with requests in flight was not built.

A difference must now last two rounds, so that one stall causes no move. A test shows that; no run had such a move.

## Long steps

| Step | Longest in a typical second, µs |
|---|---|
| Reading a link, which includes the arrival of an epoch's nets | 500 and 640 on the two gateways; 350 to 420 since parts are found as they are delivered |
| One part of the nets | 210 to 290 |
| The gateway's tick, with progress messages | 150 to 230 |
| The load's reads, with nets and settlement latencies | 180, and 400 with a connection of 1M/s |
| The load's histograms, every 100 ms | 150 |
| The load's tick | 360, and 1,150 in microbursts |

So epochs did not set the p99 either. Steps of 4 to 8 ms occurred in every kind of step, which suggests that the loop lost its CPU.

## Collections

A gateway allocates about 6 MB/s: 45% results of the TLS engine, 29% pages of nets, and 16% pooled batches that still grow. After the
warm-up, G1 sized the young generation while the old one held the warm-up's garbage. It lasted 30 to 41 s, and its pause took 9 to 13 ms.
It now has at least 30% of the heap, which should last 100 s. A small cluster had one collection instead of three; **this was not
run at 3M/s**, and a collection can still fall into a burst.

## Other flows

| Flow at 3M/s, one run each | p50 | p99 | p99 of a typical second | Note |
|---|---|---|---|---|
| `replace-chains`, 16 s, before the warm-up of nodes | 4.1 | 59 | 7 to 13 | Its first two seconds had 203 and 213 |
| `open` with a third of the flow on one connection, 8 s | 4.4 | 20 | 13 | |
| `microbursts`, 15 s | 11 | 66 | 50 to 63 | The shards' round trip had a p99 of 30 to 50 |
| `text-ids` without retries, 8 s, after the hot connection | 12 to 44 | | 40 to 196 | Connections were dealt to load threads for the other flow |

No session was congested in a burst, and the gateway's queue had a p99 of at most 4 ms, so no window held requests back. The load needs
about 35 ms of CPU time on each thread for a microburst of 15 ms, which alone makes its last requests 20 ms late.

The load's credential has all firms. One for a single firm gets at most 512 requests in a round trip on a shard and loop, about 150,000/s.
That is the price of [isolation](client-isolation.md), and was left.
