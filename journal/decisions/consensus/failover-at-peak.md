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

## A timeout that follows the leader's messages

The 350 ms must cover five idle heartbeats and a leader's pauses. A busy leader sends every millisecond.

| Option | Outcome |
|---|---|
| A lower `election_timeout_ms` | Not built. It is the unit of the disk, download and handover timeouts too, and existing clusters have it in their file. |
| A fraction of the timeout while messages are steady | Not built. It would undo most of a timeout that an operator has raised for a slow machine. |
| Up to 150 ms less, by the longest recent gap (`LeaderTimeout`, `545ae18e`) | Measured below. A collection of 186 ms then caused elections. |
| **Up to 100 ms less** | Chosen. |

`open` at 300,000/s, with 12 shards on 8 cores and a matching node paused for 2 s. The builds ran alternately, and the
new one also had other changes to the order path.

| Shortest timeout | p99 of the worst second |
|---|---|
| 350 ms (`c65f4d68`) | 430, 565, 532 ms |
| 200 ms | 544, 323, 272 ms |
| 200 ms, and no balancing after a failover (later runs) | 438, 249 ms |

In the run of 544 ms, the balancer transferred a shard 120 ms after its election. A node that gains more leaders in one
interval than its peers can transfer now moves nothing for a second. With 12 shards a node seldom gains that many, so the last
row does not show its gain. With 64, no transfer followed an election within 1.6 s.

With 200 ms there was no election and no reconnect in a run with three pauses of 100 ms of matching nodes and three of gateways, in one
that offered 2M/s to those 8 cores, or in one that offered 300,000/s to 2 cores. Each ran once.

## At 3M requests/s

`open` with 64 shards on 32 cores, for 30 s. Every run was verified, and nothing was refused. With three matching nodes, the usual p99 of a second was 12 to 30 ms.

| Shortest timeout | Fault | p99 of the worst second | Afterwards |
|---|---|---|---|
| 200 ms | A matching node paused for 2 s, in two runs | 218, 220 ms | At most 45 and 53 ms while it caught up and took leaders again; lag at most 4 epochs |
| | The ledger's leader paused for 2 s | 17 ms | Lag of 7 epochs in one second |
| | A matching node killed, and restarted after 1 s | 219 ms | 100 ms in one second of its start; at most 33 ms while it caught up and took about 20 leaders |
| 250 ms | A matching node paused for 2 s | 279 ms | Up to 232 ms after it resumed |
| | A matching node killed | 165 ms | Up to 108 ms in the remaining 6 s |

The last two rows are from one run with five matching nodes, whose load generator was short of CPU: the p99 was 132 to 408 ms
before any fault, with few requests pending.

**A kill misses its goal of 150 ms.** Its first elections came after 210 ms, and after 120 ms with five nodes and their smaller heaps. The
probable cause is that the kernel frees the heap before it closes the sockets. The p99 of the other shards during a failover was not separated.

### One shard without a leader for 2 s

`RIVANNE_BEFORE_UP` placed shard 0 on two further nodes and `matching-1`, and those two were paused. Nothing was refused in either run.

| Run | p99 before | p99 of the other shards during the outage | Settlement lag by second, from its peak |
|---|---|---|---|
| 300,000/s, 12 shards, 8 cores | 27 to 44 ms | 35 and 43 ms | 22, 12, 16, 9, 2 epochs; collections of the ledger's small heaps caused two elections |
| The run with five nodes above | 132 to 408 ms | 56 ms; 750 to 823 ms for all shards in the three seconds around its end | 22, 18, 2 epochs |

So isolation is shown only at the lower rate, and settlement's return within 2 s only at the higher one.

### An election without a winner

Later in the run with the kill, a collection paused a leader's node for 186 ms, and the p99 reached 1,220 ms. I had assumed that a
needless election costs little more than the pause. The logs showed two things.

- Five shards had no winner in the next term, and waited 320 to 460 ms for the random timer. A scripted test reproduces that:
  the leader resumes between the pre-vote and the vote and extends the other follower's log, so both refuse the candidate. A replica that
  refuses a candidate without having voted now campaigns after 30 ms. Campaigning at once could depose a candidate that others elect.
- The node that had restarted 18 s earlier, and had skipped its warm-up, won seven of the nine other elections. For 60 s after a restart, a
  replica now gives up the first turn. It still wins if it has the longer log, and transfers to it keep their slow start.

Neither change was measured.
