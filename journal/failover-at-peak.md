# The gap after a silent failure

## Problem

A paused matching node cost 0.8 to 1 s, against a target of 500 ms. Followers waited the election timeout of 500 ms and
then a random time of up to 500 ms more. With 21 shards on a node, some shard nearly always drew a long one.

## Options

| Option | Outcome |
|---|---|
| Campaign in member order at the timeout, as after a closed connection | Chosen. The order already prevents a split vote. The random time remains for a campaign that fails. |
| A timeout of 350 ms | Chosen. The longest JVM pause of a matching node on the 32-core machine was 93 ms. A machine with fewer cores than nodes keeps 1,000 ms. |
| A timeout of 300 ms | Not built. It adds heartbeats to an idle cluster, and leaves less margin. |

The two were measured only together, with the switches of `e5ca618a`. Two clusters of 12 shards ran at the same time on a shared
machine, at 100,000 requests/s, and each matching node was paused once for 2 s. Nothing was refused.

| | p99 of the worst second, for each pause | Longest acknowledgement | Highest settlement lag |
|---|---|---|---|
| Before | 905, 778, 848 ms | 963 ms | 11 epochs |
| After | 406, 418, 377 ms | 471 ms | 5 epochs |

## At 2M requests/s

One run of `open` with 64 shards on 32 cores, with 177 s of steal time. It was verified. The undisturbed p99 was 25 to 65 ms.

| Fault | New leaders elected after | p99 of the affected seconds | Refused |
|---|---|---|---|
| A matching node paused for 2 s | 390 to 510 ms | 680 and 545 ms | 0 |
| A matching node killed, and restarted after 2 s | 80 to 220 ms | 293 ms | 0 |

The longest acknowledgement of the run took 823 ms, so **the pause misses 500 ms at this rate**. The lag of settlement was back
at 2 epochs within 2 s. The killed node was up 11 s after its restart began. The run refused 18,761 requests at the step, before any fault.
The p99 of the other shards was not separated.

An earlier run had 853 s of steal time and a p99 of 1 s before any fault, so its latencies say nothing. It also paused and
killed the ledger's leader. It refused nothing, was verified, and had a lag of at most 10 epochs.

**One node won 20 of the paused node's 21 shards,** and the killed node's shards also went to one node. I had not
expected that: the placement only rotated the three nodes, so the first follower was the same for all shards of a leader. That node
led two thirds of the traffic while it drained the backlog, and the balancer moved one leadership every 0.4 s. A new cluster now
alternates the followers' order. With 12 shards, one pause then split the leaderships two and two, and the longest acknowledgement took
422 ms. The gain at 2M/s is not measured.

## Moves by the balancer

In that run of `open`, all moves between loops and four transfers happened in 3 s of the phase before the burst. There was none at the step, or
in the burst before the first fault. So balancing does not cause the spike at the step. Its gain on `open` is still not measured.

`news` at 400,000/s, with 16 shards and 3 loops on a shared machine, ran once with and once without leader transfers. Shards were moved between loops
within about 1 s of the step. The worst second's p99 was 424 ms with transfers and 795 ms without, and the second run had the busier
machine. These runs cannot separate the cost of a move from that of the step.
