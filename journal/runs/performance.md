# Performance

These runs were made before release 0.1.0 (`6b81d4e`), and describe that code. [Performance](../../docs/performance.md) has the current figures.

On one 32-core machine, Rivanne carries 2,500,000 requests/s for a 90 s burst, which is 2.5 times the
baseline's rate at the same latency, in four runs of six. It holds 3,000,000/s only while the disk keeps up. Neither rate has
the headroom to recover from a long stall within the burst, and no measured rate keeps the
acknowledgement p99 within the target of 10 ms.

## Method

```sh
scripts/measure-burst open --rate 2400000
```

The script starts a default cluster, runs [`load`](../../docs/operators/load.md) and reports the resources used. That is
64 shards of 3 replicas, 5 ledger nodes, 2 gateways, 40,000 firms and 2,400 instruments, with fsync,
TLS, snapshots and history on. The load is open loop over 256 connections and shares the machine.
Latency counts from each request's scheduled time. `open` makes 0.95 fills per request. `--duration`
shortens the warm-up too, so the step to the burst dominates the p99 of a short run.

The machines are virtual ones with 32 AMD EPYC vCPUs, 128 GiB and one virtio disk, on shared hosts.
Steal is the time for which the vCPUs waited for the host during a whole run. Results depend
strongly on it. Figures are from commits `0d26cca` to `f09d2b7`, which have the same order path, with a new
seed for each run or pair. Every run was verified.

## The burst

`open` for 90 s. The first three runs of each kind were taken in turn on one machine.

| Offered | Steal | Achieved | Refused, unknown | Ack p50 | p99 | p99.9 | Settlement p99 |
|---|---|---|---|---|---|---|---|
| Baseline `a406b6c`, 1M/s | 35 s | 999,925/s | 0, 0 | 10 ms | 31 ms | 54 ms | 199 ms |
| | 23 s | 999,864/s | 0, 0 | 9.5 ms | 41 ms | 70 ms | 166 ms |
| | 6 s | 999,591/s | 0, 0 | 9.8 ms | 65 ms | 186 ms | 279 ms |
| 2.5M/s | 13 s | 2,499,425/s | 0, 0 | 10 ms | 33 ms | 66 ms | 186 ms |
| | 3 s | 2,499,813/s | 0, 0 | 9.9 ms | 36 ms | 253 ms | 200 ms |
| | 8 s | 2,391,633/s | 2.8M, 1,963 | 201 ms | 28 s | 41 s | 28 s |
| | 10 cores* | 1,943,168/s | 5.7M, 2 | 9.6 s | 58 s | 71 s | 58 s |
| | 1.4 cores* | 2,499,393/s | 0, 0 | 14 ms | 48 ms | 120 ms | 215 ms |
| | 0.9 cores* | 2,499,750/s | 0, 0 | 12 ms | 46 ms | 255 ms | 217 ms |
| 3M/s | 9 s | 2,998,136/s | 0, 0 | 14 ms | 360 ms | 655 ms | 565 ms |
| | 2 s | 2,808,642/s | 3.4M, 23,622 | 56 ms | 25 s | 35 s | 24 s |
| | 9 s | 2,385,987/s | 5.7M, 626 | 4.0 s | 43 s | 60 s | 42 s |

\* Mean steal during the burst, on other machines.

The second run at 3M/s fell behind when disk writes slowed from 0.3 to 8 ms. The third run at each rate fell
behind in its first seconds, for a reason that is not known. The load retries refused and unknown requests, so
overload costs time and every request still gets exactly one final result.

Three runs of each other workload:

| Workload | Rate | Burst | Ack p50, ms | p99, ms | Settlement p99, ms | Refused |
|---|---|---|---|---|---|---|
| `normal` | 300,000/s | 15 s | 4.6, 4.6, 4.5 | 11, 11, 11 | 118, 117, 117 | 0 |
| `news` | 1.8M/s | 25 s | 9.2, 8.6, 9.0 | 1,409, 594, 664 | 1,450, 651, 725 | 95,281, 6,215, 6,531 |
| `quoting` | 3M/s | 25 s | 15, 10, 9.5 | 9,765, 524, 152 | 9,765, 672, 252 | 738,676, 0, 0 |
| `open` with uniform firms and random IDs | 2.1M/s | 15 s | 13, 14, 15 | 151, 406, 598 | 389, 766, 709 | 0 |

## Cost

Per request, in the first two runs at 2.5M/s, which agree within 3% except in the smallest stages.

| Stage | Cores | CPU, µs | Written to disk, B | Sent, B |
|---|---|---|---|---|
| Matching event loops, three replicas together | 10.9 | 4.4 | | 124 |
| Load generator and client library | 5.6 | 2.2 | | 66 |
| Gateway event loops | 5.4 | 2.2 | | 135 |
| History, snapshots and lookups on workers | 1.9 | 0.8 | 114 | |
| Write-ahead logs of matching nodes | 0.5 | 0.2 | 70 | |
| Ledger, five nodes together | 1.1 | 0.4 | 33 | 16 |
| Everything | 26.0 | 10.4 | 216 | 347 |

Of the written bytes, 107 are kept. Peak memory is 43 GiB, most of it heap that is touched at start. An idle
cluster used 0.88, 1.00 and 0.95 cores in three samples.

From the first to the tenth burst of 15 s at 1.5M/s, a matching node's resident memory stayed at 8.5 GiB. Its live
heap grew by 3.6 B per request in both of two runs, against a target of 2 B.

## What limits it

- **Duration: the disk.** 3M/s writes 640 MB/s. Four plain writers that together asked for 600 MB/s got only
  460 to 500 MB/s for 12 s, twice in 90 s.
- **Rate: CPU.** Bursts of 15 s reach 3.4M/s on 27 to 28 cores. About half of the state machine's time is cache misses.
- **Recovery.** After a stall of seconds, a part of the flow can stay behind until the burst ends. Its cancels then
  name orders that have ended, and each of those needs a lookup.
- **Latency.** At 1.2M/s a leader commits and applies a batch in about 2 ms. Most of the remaining median is the
  wait for socket writes in the client and the gateway.
- **Extreme skew.** One shard and one connection each use one thread. With a Zipf exponent of 3, single runs of an
  earlier commit reached 0.8M/s for instruments and 1.2M/s for firms.

See also the [component benchmarks](component-benchmarks.md), the [peers](peers.md) and the [soak](soak.md).

## With features in use

```sh
scripts/measure-features controls 3600000 15 --seed 2
```

| [Mode](../../docs/operators/load.md#with-every-feature-in-use) | Achieved of 3.6M/s offered, M/s |
|---|---|
| `plain` | 3.45, 3.43, 3.39 |
| `controls`, in turn with `plain` | 2.58, 2.99, 2.64 |
| `features`, on a contended host where `plain` reached 3.32, 2.65 and 2.47 | 1.40, 2.10, 2.35 |

All controls together lower the overloaded rate by 13 to 25%, against a target of 5% for each. That includes the CPU
time of their client. They were not measured one by one.

## Failures in the burst

```sh
RIVANNE_DURING_BURST='sleep 7; scripts/interrupt-node pause matching-2 2 &
  sleep 14; scripts/interrupt-node kill ledger-leader 3 &
  sleep 10; scripts/interrupt-node kill matching-1 3; wait' \
  scripts/measure-burst open --rate 2400000 --duration 66
```

![Rate, latency and settlement lag through a pause and two kills](data/burst-failure.svg)

| Run | Ack p50 | p99 | Refused | Highest lag | Up again after the pause, the ledger kill and the matching kill |
|---|---|---|---|---|---|
| 1, plotted | 29 ms | 1.7 s | 117,720 | 14 epochs | 8, 9, 15 s |
| 2 | 7.2 s | 49 s | 4,359,240 | 23 epochs | 16, 11, 30 s |
| 3 | 48 ms | 8.6 s | 1,390,635 | 16 epochs | 8, 8, 22 s |

Steal was 278, 1,022 and 382 s.
Partitions need the proxies of [`fault-test`](../../docs/contributors/testing.md#fault-tests), under which peak runs averaged 0.8 to 1.3M/s.

After a full burst, `scripts/interrupt-node wipe matching-2 1` under 300,000/s had the node up again with its
7.6 GiB in 24, 21 and 20 s. Nothing was refused.

## Reads after a burst

`scripts/time-reads`, once on an empty cluster, and as `RIVANNE_AFTER_LOAD` after 90 s at 2.5M/s. Commands include the
start of the JVM. HTTP times are the median of 21 requests.

| Command | Empty, s | After each of three bursts, s | Peak memory, MiB |
|---|---|---|---|
| `status` | 1.3 | 0.99, 1.02, 0.96 | 128 |
| `order query` for a shard's first order | 1.4 | 1.2, 1.2, 1.2 | 129 |
| An early order's query over HTTP | 0.017 | 0.007, 0.008, 0.010 | |
| `statement`, firm 1 | 1.2 | 0.98, 1.09, 0.98 | 131 |
| `statement`, the busiest firm | | 1.08, 0.92, 1.07 | 134 |
| The same over HTTP | 0.005 | 0.10, 0.08, 0.08 | |
| `nets`, firm 1 | 0.95 | 0.90, 0.97, 0.81 | 172 |
| `nets`, the busiest firm (2M rows) | | 7.6, 8.6, 6.5 | 667 |
| `fills`, firm 1 | 1.3 | 6.8, 5.3, 5.1 | 211 |
| `fills`, the busiest firm (31M to 36M rows) | | 73, 50, 53 | 1,297 |
| `fills`, the busiest instrument (27M rows) | 0.92 | 44, 36, 39 | 637 |
| `audit` | 1.5 | 36, 24, 25 | 10,698 |
| `replay` of 100,000 orders | 5.9 | 3.4, 2.5, 2.5 | 642 |
| `up` | 9.8 | 9.4, 8.6, 8.8 | |

`audit` takes the heap that is available. With `-Xmx1500m` it passed in 31 s and 1.6 GiB.

## Separate machines

The highest rate of each size that held for 90 s, verified and with nothing refused, in one run. The machines'
traffic goes through tunnels that use their cores and limit packets, so acknowledgement p99 is 0.5 to 1.6 s, far
above the burst rate's limit. [Scaling](scaling.md) has the method, the worse runs, and faults at the peak.

| Flow | Matching nodes, 6 cores each | Connections | Requests/s | Per matching core | Per server core | Efficiency | Bottleneck |
|---|---|---|---|---|---|---|---|
| Moderate skew | 3 | 5,000 | 1,500,000 | 83,000 | 31,000 | 100% | All matching loops |
| | 6 | 10,000 | 2,800,000 | 78,000 | 35,000 | 93% | All matching loops |
| | 12 | 20,000 | 5,200,000 | 72,000 | 34,000 | 87% | The busiest matching loops |
| | 24 | 40,000 | 10,000,000 | 69,000 | 35,000 | 83% | The busiest matching loops and the ledger's leader |
| `open` | 3 | 5,000 | 1,600,000 | 89,000 | 33,000 | 100% | All matching loops |
| | 6 | 10,000 | 2,800,000 | 78,000 | 33,000 | 88% | The loops of the three nodes with the hottest shard |
| | 12 | 20,000 | 3,500,000 | 49,000 | 23,000 | 55% | The hottest shard and the busiest firm's connection |
| | 24 | 40,000 | 4,000,000 | 28,000 | 14,000 | 31% | The hottest shard's thread, at 1.65 µs per request |

## HTTP

```sh
scripts/measure-http
```

The script sends orders over TLS, with one token, to one gateway of a new default cluster. Every second
order makes a fill. Each must be accepted, and one firm's fills must equal its orders in number. Ranges
cover three rounds of 2.5 s on one cluster, after a warm-up round. The cluster and the client had 14
vCPUs of the machine above, which gives a gateway one event loop and four HTTP threads. Other jobs used
the rest, and steal was 18 s.

| Connections | Orders in a request | Offered | Orders/s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 1 | 1 | Closed loop | 225 to 276 | 3.3 to 4.1 | 8.5 to 11 |
| 1,024 | 1 | 10,000/s | 9,967 to 9,986 | 5.1 to 6.6 | 16 to 20 |
| 1,024 | 1 | Closed loop | 40,523 to 46,303 | 21 to 23 | 41 to 57 |
| 32 | 1,000 | Closed loop | 347,615 to 412,798 | 76 to 82 | 131 to 266 |

Afterwards, once each: a statement of 2,304 lines took 266 ms, one firm's 220,278 fills 2.5 s, and a poll
without new fills 15 ms.

## FIX and market data

```sh
scripts/measure-fix-and-market-data
```

A default cluster and its clients had 13 vCPUs of the 32-vCPU machine, whose other cores and disk were
saturated by other work. Steal time was at most 0.6 cores. Ranges are over three runs of 2 s at commit
`6c1a4e8`, and the two halves of the script ran on separate clusters. No run searched for a maximum.

| Interface | Rate | p50, ms | p99, ms |
|---|---|---|---|
| FIX, 1 session | 1,000 orders/s | 4.9 to 5.6 | 14 to 16 |
| FIX, 1 session | 15,000 orders/s | 5.9 to 9.2 | 20 to 27 |
| FIX, 12 sessions on 2 gateways | 58,700 to 59,400 orders/s, of 60,000 offered | 52 to 77 | 275 to 574 |
| Market data, 1 reader of all 2,400 instruments, under `open` at 300,000 requests/s | 659,000 to 665,000 events/s | 26 to 27 | 46 to 54 |

FIX latency is from an order's scheduled time to its first ExecutionReport. Each order also has a fill
report, and none was refused. A session runs on one thread, and a gateway has as many FIX threads as
event loops.

Market data latency is from sending an order to its level change in the feed. No sequence had a gap.
The load's own acknowledgements had a p50 of 20 to 33 ms in those seconds. Market data code takes about
1.6% of the matching loops' CPU, without its TLS and socket work.
