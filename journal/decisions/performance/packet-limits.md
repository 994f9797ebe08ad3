# The rate of socket writes

## Problem

The first run on separate machines (three matching nodes, two gateways and two load hosts, 8 cores
each) collapsed with no loop above 60% busy. Hosts retransmitted up to 9,000 segments a second, and a
gateway's tunnel device had dropped 4% of its packets. On loopback a write costs the writer enough to
slow it down, so batches grow by themselves. Here a write returns at once and the tunnel's queue
overflows. A small lost packet waits for a timeout, heartbeats expire, and sessions reconnect.

## Options

One run of 10 to 12 s each. The limited runs allowed each loop 5,000 writes a second to clients and
5,000 to nodes.

| Connections | Offered | Achieved without a limit | With it | Ack p50 without, with |
|---|---|---|---|---|
| 256 | 1.5M/s | 823,000/s | 996,000/s | 3.3 s, 1.9 s |
| 5,000 | 500,000/s | 124,000/s | 315,000/s | 6.3 s, 1.4 s |

The packet rate belongs to a host, whatever its cores. So the next layout had 40 gateways and 32 load
hosts of 3 cores, each near 20,000 packets a second. It carried 2.94M/s over 40,000 connections with
about 10 retransmissions a second on each host. That layout was not run without the limit.

**A wrong guess: that equal turns would do.** Orders were answered, but settlement p99 was 15 to 18 s. The
busiest firm's connection also waited 100 ms for its turn, filled its 4 MiB of output, and was then served
from history; no load host received more than 23 MB/s. Output of 16 KiB now leaves at once. In the next run
at 3M/s the lag stayed at 3 epochs instead of 110. Reports had become smaller in the same build, so the
gain of the early write alone is not measured.

Nagle's algorithm would adapt to the path by itself. It was not tried: it does nothing for 40,000
connections that each have one small segment in flight.

The limit was an option, off by default, until feedback replaced it (below). It cost about 100 ms with 1,000 busy connections on a loop, and a network
that does not drop packets gains nothing from it.

## Long iterations

A bucket held 4 ms of tokens, so a loop whose iterations take 30 ms would make an eighth of its allowed writes, and a
heartbeat would wait behind every other link. Nodes now keep a token for each waiting connection. I took this for the
cause of the [ledger's stalls](../settlement/ledger-scaling.md); it was not, and its gain alone did not show in those runs.

## Why feedback was first rejected

| Signal | Why not |
|---|---|
| A write that blocks or is slow | The tunnel drops packets after the write has returned. |
| The host's or the sockets' retransmissions | They also count a dead peer and a firm's bad line. One client could then impose 100 ms on all others. |
| The round trip between nodes | It rises with a busy peer, where a limit only adds delay. |

None tells a packet limit from other causes, and a wrong reaction costs ten times the latency target. These were
arguments, not measurements.

## Feedback

An option is no fix: with defaults, `normal` at 300,000/s had a p99 of 1.1 s on 11 machines, and 10.6 s on the set
below. `WriteIntervalController` answers each objection:

- **A firm's bad line.** A gateway never samples its clients' sockets. Its links to nodes cross the same packet limit.
- **A dead peer.** Retransmissions count by host, and need two hosts and a third of those sampled.
- **A busy peer.** The kernel's smoothed round trip includes delayed acknowledgements, and so the peer's own write
  interval. Used directly, two paced processes could slow each other. Netty does not expose
  `tcpi_min_rtt`, so the controller keeps each host's minimum and takes the median of hosts. That minimum still
  varied by a factor of 4 on the load machine from run to run.
- **Loopback.** Peers on the same host are not sampled, so the [policy there](polling.md) is unchanged.

Loss alone is too late a signal, because a lost small packet costs a 200 ms timeout. So the round trip sets a base
interval that should lose nothing, and loss only lengthens it. The price is that the rate never probes above the base.

Three matching, two gateway and one load machine of 8 cores and five ledger machines of 2, joined by tunnels with a
round trip of 2 ms; speeds vary, and steal time reached 21% on a matching machine and 37% on the load machine. `normal`,
256 connections. First the base alone, without backoff, changed every 8 s in two runs; typical seconds, in ms:

| Writes in a round trip | A gateway's segments out | p50, p99 with 1 load thread | With 4 |
|---|---|---|---|
| Unpaced | 141,000/s, 1,018 retransmitted | 40, 110, rising to 145, 1,100 | |
| 128 | 148,000/s | 35, 65 | |
| 64 | 119,000 to 129,000/s | 35, 62 (backoff on) | 45, 160 |
| 32 | 96,000/s | 34, 68 | 40, 87 |
| 16 | 73,000 to 79,000/s | 30, 65 | 57, 100 |
| 8 | 48,000/s | | 93, 162 |

Loss began near 140,000 segments a second. I chose 32, which was good with both thread counts and leaves a third of
that rate spare. Then whole runs of 20 s with default settings:

| Build | p50 | p99 | Refused | Unknown | Settlement p99 |
|---|---|---|---|---|---|
| `6b81d4e` | 295 | 10,617 | 83,289 | 821,681 | 9,830 |
| This code, held at the loopback interval (25 µs then) | 289 | 7,274 | 141,029 | 632,472 | 7,176 |
| Feedback, three runs in sequence | 34, 42, 44 | 82, 125, 130 | 0 | 0 | 180, 213, 281 |
| Feedback, `open` at 600,000/s for 15 s, 4 load threads | 33 | 131 | 0 | 0 | 221 |
| The same at 1,000,000/s, the highest rate tried | 46 | 181 | 0 | 0 | 311 |

All runs verified. The unpaced builds ran once each, not alternately. In the first feedback run, which began while the
nodes were starting, a third of the requests went over connections that had reconnected; the others had none.
A node logged 7 to 13 leader changes early in each paced run of `normal`, and about 60 through the unpaced one. The early ones look
like the load balancer's transfers, but I did not confirm that.

**A wrong guess: that pacing would approach the skeleton's p99 of 17 ms.** It removes the collapse, but the median stays
at 30 ms or more at every rate. The skeleton had 6 links between gateways and matching nodes where the product has 150,
and it ran on another set of machines. [Shared links](shared-links.md) continues from here.

Not measured: the gain of the backoff alone, which no sampled loop triggered at 300,000/s; thousands of connections on
a loop; and a 2 ms network without a packet limit, where pacing only adds delay. Random loss on all paths also looks
like congestion. The backoff is therefore at most 16, and the links to nodes get a token each at least every 16 ms.
