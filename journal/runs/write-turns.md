# Turns to write on separate machines

## Questions

In the [last runs](separate-machines.md#where-the-time-goes), 89 ms of a median of 134 were the connections' turns to write, whose length was never varied.
One machine cannot answer these questions, because loopback has no packet limit and no machine is slower than another.

| Question | Smallest cluster that answers it |
|---|---|
| How do latency, packets and the loaded round trip depend on the length of a round, and on who goes first? | A quarter: 10,000 connections at 750,000/s on 18 machines |
| Does an adaptive rule find a good round there, and do sessions leave a slow gateway? | The same |
| Is `open` over 256 connections on one quiet machine as fast as before? | One machine of 32 vCPUs |
| At 3M/s over 40,000 connections, how far are the old and the new build from the skeleton? | 57 machines |
| Does a zone's power loss at 3M/s refuse anything, or delay a settlement by over 10 s? | The same |

The first two led to [turns that follow the path](../decisions/performance/adaptive-turns.md) and to [leaving a slow gateway](../decisions/gateway/slow-gateways.md), which have their runs.

## Machines

12 matching machines of 8 vCPUs, and 5 ledger machines, 24 gateways and 24 load hosts of 4. They are virtual, joined by tunnels in user space, and were not selected: in each run some had 1 to 4.8 cores stolen.
The [earlier runs](separate-machines.md) had 15 selected load hosts. I took 24, because unselected ones saturated at a quarter of the size, under the skeleton too. Times are in ms.

The skeleton has only the sockets, TLS and log of the order path, and a fixed CPU cost for each request. For these runs it got groups of three nodes, several load hosts, Reno, and samples that reach all 40,000
connections. It has one loop in each process. Of eight settings, the best wrote clients every 32 ms and links every 1, or every 16 and 4.

## Against the skeleton

`open --connections 40000 --duration 60` at 3M/s, in this order. All runs of the product were verified and refused nothing. The skeleton has one figure for each of its two settings, over 5 s in the first row and 19 s in the others.

| System | Ack p50 | p99 | Settlement p99 | Unknown attempts | Most cores stolen: matching, gateway, load |
|---|---|---|---|---|---|
| New, `2babc672c` | 58 | 467 | 4,456 | 0 | 3.3, 1.1, 0.8 |
| Skeleton | 42; 49 | 111; 106 | | | 2.8, 1.5, 1.9 |
| Old, `dcb685cb` | 88 | 222 | 356 | 0 | 1.6, 0.7, 1.3 |
| New, `ee068d0ce` | 59 | 307 | 436 | 151,099 | 2.3, 1.1, 1.5 |
| Skeleton | 47; 50 | 196; 144 | | | 3.0, 1.6, 1.9 |
| Old | 90 | 279 | 395 | 0 | 0.9, 1.3, 1.9 |
| New, `ee068d0ce` | 53 | 303 | 432 | 0 | 1.7, 1.0, 1.7 |
| Skeleton | 52; 52 | 1,468; 973 | | | 4.8, 2.0, 2.0 |
| Old | 132 | 5,833 | 11,600 | 184,169 | 4.0, 2.6, 2.3 |

**The median meets the target of twice the skeleton's:** 1.0 to 1.4 times, where the old build has 1.9 to 2.5. **The p99 misses it:** 4.4 and 2.1 times the best of the next run of the skeleton, and 0.3 times only when that run was disturbed.
In two pairs of three the new p99 is also worse than the old one. Its machines had more steal then, so I cannot tell whether the further writes cost some of it. At a quarter of the size, within one run, they did not.

The new builds also have other changes of that day. In the first run, settlement fell 51 epochs behind for some seconds, while two matching machines had 3 cores stolen, and the latest fill was 17 s late. I did not find the cause.
In the second, the unknown attempts came with two stalls of over a second, which I did not examine.

## Where the time goes

The second old run and the third new one. The least time is three idle round trips of 2 ms and a sync of 1, as [before](separate-machines.md#where-the-time-goes).

| | Old | New | Skeleton | Least |
|---|---|---|---|---|
| Acknowledgement p50 | 90 | 53 | 42 to 52 | 7 |
| Acknowledgement p99 | 279 | 303 | 106 to 973 | 21 |
| The gateway's queue | 1.1 | 1.2 | | |
| Waiting for a proposal | 2.5 | 2.8 | | |
| Commit and apply | 6.0 | 6.5 | | 3 |
| Between gateway and leader: the rest of the shard's round trip | 9.1 | 12.0 | Ping 3.4 to 4.0 | 2 |
| Between client and gateway: the ping | 6.5 | 10.4 | 3.4 to 4.5 | 2 |
| **The turns to write: the remainder of the median** | **65** | **20** | | 0 |
| A gateway's segments out a second, with its tunnel's | 115,000 | 133,000 | 94,000 to 100,000 | |

Percent of the median machine's vCPU time, old and then new. The columns are counted as before.

| Role | Computing | Sending | Disk | Rest | Stolen | Idle |
|---|---|---|---|---|---|---|
| Matching | 15, 15 | 16, 16 | 6, 6 | 14, 16 | 6, 5 | 43, 42 |
| Gateway | 12, 13 | 26, 28 | 0, 0 | 20, 22 | 5, 2 | 37, 35 |
| Load | 11, 13 | 21, 23 | 0, 0 | 21, 20 | 4, 3 | 43, 41 |

The load is open loop, so the machines end a phase together. These are their mean times in the burst, old and then new.

| | Median machine | 90% | Last | Why the last was last |
|---|---|---|---|---|
| A gateway's round trip to the shards | 18, 21 | 23, 26 | 52, 46 | The same machine in both, with 1.3 and 1.0 of 4 cores stolen |
| A matching node's commit | 5.6, 6.1 | 6.5, 7.1 | 7.0, 13.0 | The same machine in both, with 0.7 and 1.0 cores stolen |
| A load host's ping | 6.5, 10.4 | 8.7, 13.4 | 19, 23 | 1.9 and 1.6 cores stolen |

**What stands in the way of the p99.** The slowest 1% are probably the quiet connections of the slower machines, which wait a whole round in each direction; I did not measure latency by connection. A shorter round only moves that wait into the tunnels. Within one burst, at `3de736bba`:

| Round trips in a round, and share of the further writes | A gateway's writes/s | Ping | p50 | p99 of the median second |
|---|---|---|---|---|
| 8, a quarter | 15,200 | 8.9 | 63, 75, 61 | 224, 372, 214 |
| **8, all** | 19,400 | 11.2 | 61, 60, 47 | 207, 200, 174 |
| 4, a quarter | 20,200 | 10.4 | 60, 61, 54 | 197, 232, 160 |
| 2, a quarter, with sleeps of 1 ms | 27,700 | 13.1 | 55, 71, 56, 50 | 227, 188, 815, 182 |

Even the old build sends more segments than the skeleton, and has twice its ping. A gateway also writes nets, progress, heartbeats, and 8,800 times a second to nodes. Fewer such packets are the next thing to try.

## A zone loses power

`ee068d0ce`, one burst of 90 s. 4 matching nodes, 8 gateways and 2 ledger nodes were cut off in second 11, lost their unsynced writes and their sync records, and were started again in second 31. It was verified; I ran no audit.

| Build | Achieved | Refused | Unknown attempts | Ack p50 | p99 | Longest | Settlement p99 | p99.9 | Longest |
|---|---|---|---|---|---|---|---|---|---|
| `d70dcdc6`, on other machines | 2.97M/s | 0 | 521,715 | 161 | 8,061 | | 63,701 | | |
| `ee068d0ce` | 3.00M/s | 0 | 566,151 | 80 | 1,761 | 13,369 | 2,032 | 5,571 | 15,663 |

**Under 0.1% of the fills still missed the 10 s.** The longest acknowledgement was nearly as late as the longest settlement. The seconds' p99 was 2 to 7 s from second 16 to 26, 2 to 3 s from 30 to 37, and then mostly below 0.6 s.

## Two slow gateways

`ee068d0ce`, one burst of 45 s, with 250 ms added to all that two gateways sent from second 9 on. It was verified, refused nothing, and had 3,410 unknown attempts. The old build was not run.

| Seconds after the fault | 0 | 7 | 11 | 15 | 23 | 31 |
|---|---|---|---|---|---|---|
| Sessions on the two gateways | 3,338 | 2,368 | 993 | 688 | 294 | 212 |

The seconds' p99 rose to 7 s within 10 s, and fell to 0.6 s two seconds later. **It then stayed at 0.55 s instead of 0.3**, so some busy sessions probably had not left; I did not find out which. The longest acknowledgement took 23 s.

## One machine

On one host only the queue of the turns has changed, from a deque to a heap in the same order. `open` at 2M/s for 20 s, with and without these changes at `81e170b5`, alternately on a virtual machine of 32 vCPUs.
Steal decided these runs, and the sixth had not ended when I stopped them, so **they show neither a cost nor its absence.**

| | Without | With | Without | With | Without |
|---|---|---|---|---|---|
| Steal, s | 96 | 123 | 137 | 178 | 116 |
| Achieved | 2.00M/s | 1.87M/s | 2.00M/s | 2.00M/s | 2.00M/s |
| p50, p99 | 10, 541 | 12, 2,998 | 13, 2,245 | 19, 541 | 8, 428 |
