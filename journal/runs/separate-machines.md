# The reworked order path on separate machines

## Questions

The order path was redesigned after the [last runs](../decisions/performance/shared-links.md) on separate machines. One machine cannot answer these
questions: its nodes share a disk and 32 cores, use no shared links, and keep their unsynced writes when they are killed.

| Question | Smallest cluster that answers it |
|---|---|
| What is the p99 of `normal` with default settings, against a skeleton of the order path on the same machines? | 11 machines |
| Does `open` at 3M/s over 40,000 connections survive the power loss of a zone, with every answer verified? | About 40 machines |
| Does the highest held rate of `open` double when the machines do, up to 10M/s? | The same in parts, and twice as many for the last step |
| Where does the time of a full-size burst go? | The runs above |

## Machines

Matching nodes had 8 vCPUs and 5 event loops. Gateways, load hosts and ledger nodes had 4 vCPUs, and the first two had 2 loops. `deploy` wrote every setting, so no loop of a node was pinned.
The machines are virtual ones on shared hosts with mixed processors, joined by tunnels in user space. Times are in ms.

| Size | Matching | Gateways | Load hosts | Connections | vCPUs, with 5 ledger nodes |
|---|---|---|---|---|---|
| 1 | 3 | 6 | 4 | 10,000 | 84 |
| 2 | 6 | 12 | 8 | 20,000 | 148 |
| 4 | 12 | 24 | 16, and 15 at `d70dcdc6` | 40,000 | 276 |
| 8 | 24 | 48 | 32 | 40,000 | 532 |

**Steal decided most results.** In the second and third set of 57 machines, 28 and 19 lost more than a core. So I started 140, kept the 109 with the least steal for size 8, and of those the best 57 for the
other sizes. That helped for about ten minutes, because steal moves between machines. A sampler read each machine's counters every second, and pinged other machines every 20 ms.

## Where the time goes

`open` at 3M/s for 90 s on size 4, at `d70dcdc6`. All 270M requests were verified, none was refused, and 866 had an unknown attempt.

The least time for an acknowledgement is three round trips (client to gateway, gateway to leader, leader to follower) and one sync of 0.9 ms. The median machine's idle round trip had a p50 of 2.0 and
a p99 of 6.7. Settlement adds up to one epoch of 100 ms, and I count three more round trips for it.

| | Measured | Least | Ratio |
|---|---|---|---|
| The burst's rate | 2.99M/s | 3M/s, as scheduled | 1.0 |
| Acknowledgement p50 | 134 | 7 | 19 |
| Acknowledgement p99 | 2,966 | 21 | 141 |
| Settlement p99 | 6,095 | 141 | 43 |

The load is open loop, so all machines end a phase together. For those phases, the table has each machine's mean time for a request instead.

| Phase | Role | Median machine | 90% | Last | Why the last was last |
|---|---|---|---|---|---|
| Start until ready, s | Matching | 11.2 | 13.4 | 13.7 | Not examined. A new cluster waits for all its nodes. |
| | Ledger | 12.5 | 18.4 | 18.4 | |
| | Gateway | 15.2 | 17.1 | 18.9 | It waits for the ledger's leader. |
| 40,000 logons, s from the load's start | Gateway | 18.2 | 18.2 | 19.2 | The first 13 s are the load's own start and warm-up. |
| Filling the books | Gateway | 15 | 18 | 135 | The same machine as in the next phase |
| | Matching | 6.5 | 11.5 | 11.6 | |
| 300,000/s for 20 s | Gateway | 18 | 28 | 163 | A slower machine: in the burst it had 1.2 of 4 cores stolen, and a ping p99 of 189 |
| | Matching | 8.1 | 9.7 | 12.7 | |
| The burst | Gateway | 25 | 44 | 77 | A slower machine: 1.3 cores stolen, and 235 retransmissions a second against a median of 3 |
| | Matching | 11.4 | 13.0 | 15.1 | A slower machine: 1.0 of 8 cores stolen. The node with the most work was not last. |
| | Ledger, one sync | 1.7 | 2.3 | 2.3 | The leader, which sends 23 MB/s to a median of 2 |
| 300,000/s for 20 s | Gateway | 15 | 22 | 32 | |
| | Matching | 7.3 | 8.6 | 9.5 | |

A gateway's time is from a request's arrival to its answer, and a matching node's from its arrival until it is applied. The last answers and epochs took 5 s after the schedule's end.

Percent of the median machine's vCPU time in the burst. Each column is a median of its own, and the rest is the remainder.

| Role | Computing | Sending | Disk | Rest, mostly the kernel's | Stolen | Idle |
|---|---|---|---|---|---|---|
| Matching | 17 | 16 | 3 | 14 | 3 | 47 |
| Gateway | 13 | 30 | 0 | 16 | 3 | 38 |
| Load | 17 | 27 | 0 | 18 | 3 | 35 |
| Ledger | 5 | 4 | 0 | 8 | 5 | 78 |

Computing is the user time of loops, with TLS, and the time of workers and the compiler. Sending is the loops' system time, the link thread and the tunnel. Disk is the log's thread and I/O wait.
A gateway's loop ran 38% of the time, and waited another 24% for a CPU.

**The machines mostly wait, and so does a request:**

| Step of a request | Mean | Source |
|---|---|---|
| The gateway's queue | 2.1 | Hop metric |
| Waiting for a proposal | 3.1 | Hop metric |
| Commit, with a sync of 0.9 | 7.7 | Hop metric |
| Apply | 0.5 | Hop metric |
| Between gateway and leader, both ways | 18 | The shard's round trip of 29.6, less the three above |
| Between client and gateway, both ways | 14 | The median ping from load hosts in the burst |
| The connection's turns to write, in the client and the gateway | About 89 | The remainder of the median of 134 |

The turns are deliberate: a round takes [64 round trips](../decisions/performance/shared-links.md#40000-connections). Even so a gateway handles 150,000 segments a second, its tunnel's included, and that
raises the ping from 2 to 11 ms. Shorter rounds need a network with a higher packet rate, and were not tried.

## A zone loses power

Size 4 at 3M/s. A zone has 4 matching nodes, 8 gateways and 2 ledger nodes. It was cut off and lost its unsynced writes and its sync records, and was started again 20 s later.

| Run | Build | Seconds | Achieved | Refused | Unknown | Ack p50 | p99 | Settlement p99 | Verified | Audit |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `d9081768`, the second load of its cluster | 70 | 2.55M/s | 351,886 | 877,749 | 187 | 106,430 | 106,955 | Yes, but the schedule was incomplete | |
| 2 | `d9081768` | 70 | 2.76M/s | 602,937 | 479,664 | 115 | 72,876 | 70,255 | No: fills were outstanding after 40 s | Passed |
| 3 | With postponed turns | 75 | 2.98M/s | 0 | 1,076,907 | 237 | 6,390 | 68,157 | No: the same after 30 s | |
| 4 | With pages from several scans | 70 | 2.94M/s | 0 | 722,925 | 213 | 16,056 | 24,642 | Yes, 5 s after the schedule | |
| 5 | `d70dcdc6` | 90 | 2.97M/s | 0 | 521,715 | 161 | 8,061 | 63,701 | Yes, 37 s after the schedule | Passed: 267M fills, in 101 s |

Runs 3 and 4 each had other machines, with heavy steal, and a p99 of 4 to 6 s before the fault. Without a fault, the machines of runs 1 and 2 held 3M/s for 25 s with a p50 of 87 and a p99 of 315.

- **Run 1** was behind before the fault. A firm that had changed from rising to random IDs made most of its later IDs a search of history. A third load served 1.8M/s, with 64% of the loops' samples in
  those searches. `73fe8fc2` indexes such an ID; I did not repeat two loads on one cluster after it.
- **Run 2** had its rate back 1 s after the loss. 14 s later the busiest shard's loop saturated and fell to about 100,000 requests/s. Its moved sessions had not got their fills, so probably they
  cancelled filled orders, and each cancel searched history. Runs 3 to 5 have the faster late cancels of `2be09f3a`.
- **Runs 2 to 5** led to the [pages from several scans](../decisions/gateway/shared-report-scans.md#a-third-of-40000-sessions).

In run 5 the returning gateways were ready 7 to 11 s after their start, and the matching nodes 13 to 33 s. The loss was in second 15 and the return in second 35. The p99 of each reported second:

| Seconds | Acknowledgement p99 |
|---|---|
| 0 to 14 | 315, 498, 766, 1188, 1466, 2408, 2769, 2376, 1057, 684, 1036, 1204, 1090, 1044, 291 |
| 15 to 29 | 279, 487, 1384, 1745, 2359, 494, 5407, 5538, 6849, 7176, 8716, 8389, 8782, 10224 |
| 30 to 44 | 10682, 10617, 10551, 10486, 10420, 10224, 9503, 8978, 8520, 8192, 7373, 5669, 5145, 3097, 1704 |
| 45 to 59 | 860, 385, 403, 418, 479, 516, 692, 770, 676, 786, 864, 1155, 1384, 1450, 1614 |
| 60 to 74 | 1671, 1933, 1925, 2056, 2146, 2179, 2261, 2867, 3506, 10289, 10027, 10224, 2392 |
| 75 to 89 | 2589, 8028, 14025, 1499, 1696, 1950, 1827, 2851, 3195, 3637, 3768, 2040, 1982, 2359, 2327 |

Sessions that never reconnected had a p99 of 2,048, and the others 14,942. In run 2, whose machines had little steal, the p99 was back at 305 to 399 ms from 8 s after the loss.

## Twice the machines

Steps of 10 s with `open`, one run for each size, with the catch-up of `e2448149`. They were stopped without verification. Each cell has the range of the seconds' p99.

| Size | 2M/s | 3M/s | 4M/s | 5M/s | 6M/s | What fell behind first |
|---|---|---|---|---|---|---|
| 1 | 614 to 6,160 | | | | | Probably a load host with 2.2 of 4 cores stolen |
| 2 | 250 to 344 | 264 to 333 | 272 to 405 | 299 to 438, for 4 s | | Nothing before the end |
| 4 | | 272 to 391 | 266 to 536 | 337 to 1,949 | 720 to 3,522 | The busiest firm's connection |
| 8 | | | 282 to 2,359 | | 1,359 to 4,718 | That connection, and the busiest shard |

For 90 s, size 1 held 2M/s with a p99 of 365, without that load host. Size 2 served 3.86M/s of 4M/s with a p99 of 70,779. Its matching loops were at most about two thirds busy, but one load host had 1.5 cores
stolen, and sent 13 MB/s where the others sent 20. Both runs were verified. So the rate doubles from size 1 to size 2 only for seconds, and not at all from there.

**What stands in the way:**

- **One connection for 9% of the requests.** At 5M/s on size 4, its gateway sent 70 to 80 MB/s with 63 retransmissions a second, and then fell to 51. The load keeps an order until its reports have
  arrived, so its table doubled: 61% of that thread's samples at 7M/s were in `RequestTable.doubleCapacity`, which stalls it for seconds. On size 8 it ran out of its 4 GiB of heap at 8M/s. I did not
  separate the tunnel's share from the generator's.
- **The busiest shard's loop.** On size 4 it was 82% busy at 6M/s. On size 8, with 96 gateway loops and on another machine, it was 98% busy while its node served 610,000 requests/s. It ran 76% of the time and
  waited 22% for a CPU, although two were idle. Pinning that loop alone is the next thing to try.
- **The slowest machine.** A slow matching node gives up its leaders, but sessions stay on a slow gateway until it is silent.
- **The tunnels.** The ping under load was 6 ms on size 1, 14 on size 4 and 20 on size 8.

With `flow.firm_skew = 0.7`, size 4 served 7.6M/s of 8M/s. That run had a load host with 2.2 cores stolen and a p99 above 1 s throughout, so it does not confirm the first cause. An earlier ladder of `open` on
unselected machines held 4M/s with a p99 of 399 to 1,097, and served about 6.3M/s of 7M/s.

## `normal`

Three matching, two gateway and one load machine of 8 vCPUs, the best six of nine, and five ledger machines of 2. The idle round trip had a p50 of 2.2 and a p99 of 23 on the median machine. One matching machine
had 2.8 to 3.6 cores stolen. The product moved its leaders away, which the skeleton cannot do, so the comparison favors the product. The runs took 20 s each, in this order:

| System | p50 | p99 |
|---|---|---|
| `f9a27724` | 25 | 52 |
| Skeleton: one load loop, links every 0.5 ms, clients every 4 ms | 36 | 181 |
| Skeleton: two load loops, 1 ms and 8 ms | 19 | 92 |
| `f9a27724` | 24 | 71 |
| Skeleton: two load loops, 0.5 ms and 4 ms | 18 | 84 |
| `f9a27724` | 23 | 75 |
| Skeleton: the first setting | 20 | 71 |

The product's median is 1.3 to 1.4 times the skeleton's best. On an earlier, unselected set, `d9081768` had a p99 of 412, 43, 107 and 164, and the skeleton 124 and 45.
