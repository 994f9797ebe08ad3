# Turns that follow the path and the connection

## Problem

Between hosts, every connection waited a round of [64 idle round trips](shared-links.md#40000-connections) in each direction. That was 89 ms of a median of 134
([the table](../../runs/separate-machines.md#where-the-time-goes)). The number came from one set of machines, and would also have cost 64 ms on a network of 1 ms without any packet limit.

All runs here had a quarter of the full size: `open` at 750,000/s over 10,000 connections of 10,000 firms, on 3 matching machines of 8 vCPUs, 5 ledger machines of 2, and 6 gateways and 4 or 8 load hosts of 4.
A throwaway patch changed the setting every 6 s within one verified burst. A cell has the median second of each visit, in ms. The machines are virtual and joined by tunnels, and some lost half of their CPU time to steal.

## A fixed round

With 8 load hosts. Writes and idle time are the median gateway's, and the ping is from the load hosts.

| Round | Busy connections | p50 | p99 | Writes/s | Idle | Ping |
|---|---|---|---|---|---|---|
| The old rule, about 90 ms | Equal | 120, 111 | 700, 702 | 12,500 | 37% | 4.8 |
| 64 ms | Equal | 105, 95 | 309, 243 | 17,000 | 38% | 5.4 |
| 32 ms | Equal | 74, 70 | 229, 510 | 25,200 | 34% | 7.0 |
| 16 ms | Equal | 58, 54 | 276, 922 | 34,000 | 30% | 10.2 |
| 8 ms | Equal | 52, 49 | 382, 1,487 | 42,000 | 23% | 10.3 |
| **64 ms** | **Shorter by the square root** | **49, 51** | **228, 287** | 27,500 | 33% | 8.6 |
| 32 ms | The same | 49, 57 | 454, 332 | 34,800 | 29% | 8.6 |
| 16 ms | The same | 56, 50, 62 | 374, 340, 360 | 40,400 | 24% | 10.6 |
| 32 ms, counted from the previous write | The same | 59, 55 | 528, 281 | 49,700 | 22% | 11.7 |

**A wrong guess: that 89 ms could simply be taken away.** Below about 32 ms, the wait moves into the queues of the slowest host, and the p99 rises. With 4 load hosts, one of which had 1.5 cores stolen, most settings
of 32 ms or less let that host fall seconds behind, and its ping had a p99 of 1.8 s. The skeleton collapsed there too, with a p99 of 3 to 26 s. So no fixed round is safe.

**Half of the requests come from under 2% of the connections**, so who goes first matters more than the round. For a given number of writes, the mean wait is least if each connection's turn is inversely proportional to the
square root of its rate. At 64 ms that gave the median of an equal round of 8 ms, with two thirds of its writes.

## The rule

- A round takes 8 round trips as the kernel now measures them, to the median peer. More writes lengthen the round trip, and so the round. Only the excess over a peer's shortest round trip counts, so distance does not.
- The writes of the [base interval](packet-limits.md#feedback) come on top, and a queue by deadline gives them to the busy connections. Tokens still bound the total, because a deadline alone would let 256 very busy connections write several times as often as before.
- The old round is the longest one. Where the path would need more, the further writes shrink, down to the old rate. Delayed acknowledgements can inflate the kernel's round trip, and can therefore cost at most the gain.
- On one host, and on a network so fast that CPU time limits the writes, nothing has changed.

On another set of machines with 4 load hosts and more steal, up to 4 cores on a matching machine:

| Setting | p50 | p99 | Writes/s | Idle |
|---|---|---|---|---|
| About the old rule | 156, 135, 166 | 443, 334, 470 | 9,900 | 40% |
| 8 round trips, equal turns | 118, 118, 131 | 274, 612, 339 | 23,700 | 35% |
| 8 round trips | 91, 73, 108 | 386, 332, 556 | 24,300 | 34% |
| **The same, and a waiting loop sleeps 0.5 ms instead of 0.14** | 103, 86, 91 | 336, 332, 302 | 24,200 | 37% |
| 4 round trips | 94, 143, 85 | 450, 477, 527 | 30,200 | 34% |
| 16 round trips | 98, 138, 92 | 472, 641, 391 | 18,300 | 37% |
| Half of the further writes | 102, 126, 95 | 451, 484, 306 | 21,800 | 35% |
| Twice as many | 82, 96, 115, 141 | 297, 565, 436, 508 | 28,700 | 35% |

So the round gains about 35 ms of the median by itself, and the order about 30 more. Between 4 and 16 round trips the noise decides, and no host fell behind. The longer sleep left the gateways 3 to 5 points more idle
in each of three comparisons, so a loop now sleeps up to a quarter of the idle round trip.

## No gain

| Option | Result |
|---|---|
| `TCP_QUICKACK` off before each read, so that acknowledgements wait for the next write | The same 85,000 segments a second, and the kernel's round trip rose to 36 ms on links between nodes |
| No interval between a gateway's batches | Its queue fell from 1.0 to 0.4 ms, and the shard's round trip rose by as much |
| Half as many writes on links between nodes | None |

The cost is twice as many writes to clients, about 3 to 6 points of a gateway's or load host's idle time, and more retransmissions: 90 a second on the worst gateway instead of 23.
A hardware network was not measured. [The runs at full size](../../runs/write-turns.md) compare the result with the skeleton.
