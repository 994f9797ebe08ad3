# The figures that release 0.4.0 replaced

These stood in the manual until the release was measured. They are from 0.2.0, unless they name a commit.

## Results

The limits of a burst are an acknowledgement p99 of 10 ms, a p99.9 of 50 ms, a settlement p99 of 250 ms, and nothing refused.
Times are in milliseconds, and every run was verified.

Each figure is one run on 32 vCPUs of the EPYC, and none met every limit. A burst takes 28 cores, of which 26 poll, and 45 GiB. `open` and `news` write about 100 B for a request.

| Flow | Offered | Seconds | Commit | Steal, s | Achieved | Refused | Ack p50 | p99 | p99.9 | Settlement p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| `open` | 3M/s | 90 | `fbd3ecfc` | 84 | All | 0 | 6.7 | 65 | 162 | 299 |
| | | 20 | `fbd3ecfc` | 8, 0, 1 | All | 0 | 7.9, 5.3, 5.7 | 18, 18, 12 | 28, 200, 23 | 159, 193, 148 |
| `news` | 3M/s | 90 | `41968688` | 0 | All | 0 | 5.4 | 17 | 33 | 138 |
| | | 90 | `7d535ce1` | 21 | All | 0 | 6.8 | 35 | 130 | 147 |
| | | 20 | `41968688` | 42, 4, 0 | All | 0 | 9.0, 6.6, 6.2 | 90, 55, 23 | 159, 122, 44 | 373, 188, 164 |
| `quoting` | 5M/s | 90 | `e056fbf5` | 164 | 4.91M/s | 564,687 | 60 | 12,517 | | |
| | | 16 | `661d8baf` | 29 | 4.99M/s | 0 | 15 | 675 | | 753 |
| Nearly every fill with its own firm and instrument | 3M/s | 14 | `4c44190f` | 32 | All | 0 | 18 | 524 | | 713 |
| Books with thousands of levels | 3M/s | 12 | About `c16b9c1a` | 15 | All | 0 | 11 | 293 | | 446 |
| A hot instrument with racing cancels, profiled | 3M/s | 22 | `c16b9c1a` | 86 | 2.71M/s | 0 | | 14,877 | | |
| Random and text IDs, with old retries and retry storms | 3M/s | Under 20 | `6a305bae` | Over 200 | 1.85M/s | Not recorded | | 37,000 | | |

On the Xeon at `4c1feca8`, `normal` at 300,000/s had a p99 of 2.6, and `open` at 4.5M/s served 4.38M/s and refused 4.2M requests in 30 s.

Each [fault](../../docs/performance.md#failures-and-reads) ran once in a burst of `open` at 3M/s on the EPYC, with at most 16 s of steal. The figures are those of the whole burst, of 22 to 66 s.

| Fault | Commit | Refused | Unknown attempts | Ack p99 | Maximum | Settlement p99 |
|---|---|---|---|---|---|---|
| A matching node killed for 10 s | `0ab871df` | 0 | 0 | 34 | 247 | 342 |
| A matching node paused for 2 s | `0ab871df` | 0 | 0 | 46 | 532 | 365 |
| The ledger's leader killed for 10 s | `0ab871df` | 0 | 0 | 19 | 153 | 283 |
| A gateway killed for 10 s | `0ab871df` | 0 | 106,726 | 426 | 967 | 705 |
| A zone killed for 20 s, with three gateways | `7f23dd3e` | 0 | 217,142 | 225 | 1,196 | 614 |
| A matching node with a tenth of its CPU time for 10 s | `7f23dd3e` | 0 | 0 | 177 | 668 | 438 |

After the last two faults, the p99 was back at 11 to 40 ms within 2 s. The zone's return had three seconds of 142 to 296 ms, and its matching node was up after 40 s. With one node dead and
50 ms more for each sync of a second, a run at 1M/s on 16 vCPUs refused nothing, and had a p99 of 186 to 290 ms meanwhile.

In `opening-auction`, 3M orders in 2,400 books make 1.86M fills, and 3M/s follow. The target is that all settle within 1 s. On the EPYC at about `c16b9c1a`, nothing was refused:

| Run | Steal, s | All settled | Longest iteration of a matching loop, with the burst |
|---|---|---|---|
| No fault, with a stack sampler | 22 | 1,021 | 50 |
| A matching node killed during the uncross | 16 | 952 | 90 |
| The ledger's leader killed | 6 | 1,225 | 114 |

Volatility ranges lengthen the applying of a request of `open` by 2.0 to 2.3%, in a cluster at 700,000/s whose shards had them in turn.

All other figures on this page are from 0.2.0, unless they name a commit.

On separate machines with default settings and a round trip of 2 ms, three runs of 20 s each refused nothing. The
[journal](../decisions/performance/shared-links.md) has their builds and layouts.

| Flow | Machines | Ack p50 | p99 |
|---|---|---|---|
| `normal` | 11 | 23, 23, 19 | 49, 44, 43 |
| `open`, 3M/s over 40,000 connections | 12 matching nodes | 106, 90, 97 | 305, 268, 311 |

## What limits it

- **The disk.** A burst of 3M/s of this release writes 300 MB/s to the one disk that all eight logs share, and over 700 MB/s with random and text IDs. Four plain writers that asked for
  600 MB/s got only 460 to 500 MB/s for 12 s, twice in 90 s. Once the disk slows down, log syncs take 10 ms and more.
- **One hot shard.** With racing cancels, one instrument serves 1.3 to 1.6M/s on an otherwise idle cluster, and 0.6 to 0.7M/s once it is 4 s behind.
- **Sockets.** They and TLS take over half of a gateway loop's time, and the turns of connections about half of the median
  latency. At 3M/s, gateway loops are about 70% busy and matching loops 65 to 85%; see the [journal](../decisions/performance/stalls.md).
- **The host.** Where other tenants share the cores, a socket write takes 15 µs instead of 8, and 3M/s can fall behind.
- **Skew.** One shard runs on one thread, and so does one connection. In `open`, one instrument takes 12% of the
  requests and one firm 9%, so beyond some rate more machines do not help. Spread a very busy firm over
  several connections.
- **Many connections.** With one connection for each firm, most socket writes carry one order, and these
  writes dominate the CPU time of the gateways.
- **Many event loops.** Every gateway loop sends its own batches to every matching loop, so batches shrink as either
  number grows.
- **Credentials.** The load generator acts for all firms with one credential. A firm's own credential has
  [smaller windows](../../docs/firms/limits.md#fairness-between-credentials).

**Credit limits.** `scripts/measure-features credit RATE SECONDS` gives all 40,000 firms limits that refuse nothing. In the `Shard` benchmark of `open`, the feature costs 4% without limits
and 27% with them. At 3M/s nothing was refused, with a p99 of 1,032 ms and 92 s of steal against 319 ms and 12 s without limits, so the target of 5% is not shown.
## Soak

In [one run](../decisions/testing/soak.md#the-third-run) of `eb77ac5c` on 11 machines, all 540 million requests were verified and none
was refused; the median burst had an acknowledgement p50 of 13 ms and a p99 of 42 ms in both the first and the last ten minutes.
A matching node restarted in 6 to 15 s (once in 25 s), rejoined with an empty disk in 58 s, and its live heap grew by at most
0.72 B per request and replica, against a limit of 2 B.

## Peers

| System | Highest rate seen within the latency limits | Highest rate seen held with nothing refused |
|---|---|---|
| Rivanne, `open` | 1.5M/s, p99 7.0 ms (for 90 s; one run of three) | 3M/s, p99 252 ms (one run of three) |
| `aeron-64` | 100/s, p99 5.4 ms (1M/s: 42 ms) | 6M/s, p99 65 ms |
| Rivanne, `quoting` | 500,000/s, p99 5.2 ms (3M/s: 11 ms) | 4M/s, p99 15 ms |
| `aeron-1` | 8M/s, p99 4.5 ms (10M/s: 21 ms) | 12M/s, p99 325 ms |

Unless noted, these are single bursts of 10 s, after 10 s at a tenth, in turn on one machine at `d6281531`. The two figures
of `open` are from two other machines, the first at `d3835564`. *Held* means at least 99% of the offered rate. Few rates
were tried, many [runs](peers.md) had heavy steal, and the peers with 64 groups had little tuning, so every
rate is a lower bound.

## Order book

Figures are nanoseconds of wall time per command in three runs, at commit `71a40eb0`, with four benchmarks at once on eight
vCPUs. Rivanne takes up to 96 commands at a time, as in a shard.

| Traffic | Instruments | Resting orders | Rivanne | exchange-core | Ratio of means |
|---|---|---|---|---|---|
| `QUOTING` | 1 | 830 | 62, 77, 85 | 111, 148, 132 | 1.75 |
| `OPEN` | 1 | 420 | 72, 89, 68 | 162, 190, 196 | 2.4 |
| `QUOTING` | 2,400 | 2M | 176, 224, 194 | 635, 813, 736 | 3.7 |
| `OPEN` | 2,400 | 1M | 186, 274, 242 | 859, 987, 768 | 3.7 |

The target of twice the peer's speed is missed only by `QUOTING` on one instrument.

## Mass cancel

The shard decides nothing else during a mass cancel, but yields its event loop after each step. Figures are milliseconds in three iterations: wall
time in total, and thread CPU time for a step. They are from commit `b20ca57a`, with `-wi 2` and 13 other
benchmarks running. The second row runs with little warm-up.

| Resting orders | Cancelled | Total | Longest step |
|---|---|---|---|
| 30,000 | 30 | 0.8, 0.9, 0.8 | 0.6, 0.5, 0.6 |
| 30,000 | 30,000 | 51, 32, 29 | 7.7, 6.8, 6.6 |
| 1,000,000 | 1,000 | 8.9, 10.8, 9.6 | 2.9, 2.8, 2.3 |
| 1,000,000 | 1,000,000 | 386, 402, 344 | 1.4, 3.3, 1.5 |

## History

Two runs on a 32-core AMD EPYC VM, beside other runs of the same benchmark. One thread records 2M requests
with one fill each on each of 8 shards, 10% of them with random IDs. Loop time includes generating the requests.

| Per request | |
|---|---|
| Loop CPU | 384, 393 ns |
| Other threads' CPU | 215, 205 ns |
| Disk | 15.2 B |
| Heap, with each shard's fixed share | 2.3 B |
| One of 300,000 retries of one shard, in random order | 4.3, 4.7 µs |

On the events of `load open`, a block takes 13.5 B per request at `2321a45b`.
