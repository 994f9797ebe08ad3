# A connection for each firm

## Problem

The first run of 40,000 connections at 300,000/s used 24 cores of one shared machine, with four gateways
and four load processes of two loops each. One gateway was killed. The run did not finish within its
timeout of 40 s.

## Changes

They were measured only together, and with a rewrite of the transport in the same build. One run each:

| | Before | After |
|---|---|---|
| Achieved | 246,845/s | 299,810/s |
| Ack p99 | 37 s | 5.8 s |
| Waiting for every cursor to advance once | 16 s | 4 s |
| Verified | no | yes |

- **Routes by firm.** A leader tested the filter of every gateway loop twice for each report. It now reads
  a two-byte route. With 40 loops the lookup is 3.5% of the hottest leader's time; the old scan was not run
  at that size.
- **A backlog of feed frames.** A lagging subscription read history until it reached the moving head. Every
  gateway loop does so separately, on one worker for each shard, which must then be faster than matching
  times the number of loops. The gateway now keeps the frames since the subscription fell behind, so the
  range to read is finite.
- **Progress at least every 2 s.** At 32 subscriptions a tick, cursors were up to 16 s old, and a failover
  scanned that much history.
- **A shuffled failover order.** All sessions of a dead gateway went to the next one in the list.
- **Handshakes on their own threads.** Pacing them on the loops was the other option, but a queue longer
  than the logon timeout would serve only clients that have already left.
- **No heartbeat after a received frame**, and a quarter of the notices to idle sessions. By calculation
  these were 80,000 round trips and 40,000 writes a second.

On that machine a gateway's death still disturbed everyone: the loops were saturated before it, and the load's
threads did 10,000 handshakes themselves. With 40 gateways on their own machines, the median rose from 44 to
68 ms for one second.

At 10M/s the scans of 40 loops still overloaded the leaders; see [shared scans](shared-report-scans.md).

## The roofline on one machine

With Zipf firms, half of all orders come from firms that send fewer than 200 a second, so few messages can
share a write. Each write is one TLS record and two system calls. Calculated for 300,000 orders/s, with results,
fills, settled epochs and progress messages:

| A connection's wait for its turn | Writes/s to gateways | To clients | Per order |
|---|---|---|---|
| 1 ms | 196,000 | 468,000 | 2.2 |
| 5 ms | 153,000 | 372,000 | 1.8 |
| 25 ms | 110,000 | 260,000 | 1.2 |
| 100 ms | 74,000 | 156,000 | 0.8 |

A write and its read take 10 to 13 µs in a C program with 64 sockets. Here the loops' time divided by these counts
is about 40 µs, since the kernel's and TLS's state of each connection is out of the cache. That makes about
11 cores for the gateways and 10 for the load, and waiting five times as long saves only 30%.

**A wrong guess: that the periodic work on every session saturated the gateways.** Socket calls are 54% of a
gateway's samples, and TLS 14%. Delivering nets, with its passes over all cursors, is 4%, and the tick 1%. Those
passes stay. The real fault was that `up` gave four gateways one loop each. They now get three.

## Second round

`scripts/measure-connections` at a third of its size: 13,333 firms, 100,000/s, four gateway loops and four load
threads. The machine was shared. One run each, all verified. Times are ack p50 and p99 in ms, and "failover" is
the 10 s around the kill.

| Build | Cores | Steady | Failover: other firms | Failover: reconnected firms |
|---|---|---|---|---|
| Start* | 14 | 31, 93 | 112, 2,081 | 133, 3,506 |
| Low-priority frames, fewer heartbeats and idle notices, paced reconnects* | 14 | 32, 171 | 77, 2,023 | 92, 3,260 |
| The same, with pinned loops* | 18 | 21, 197 | 76, 1,901 | 111, 3,719 |
| Also no certificate compression† | 18 | 20, 106 | 58, 1,483 | 56, 2,425 |
| Also the client's handshakes on their own threads (kept) | 18 | 13, 32 | 32, 1,171 | 35, 2,245 |
| The same, with 1.5 cores of steal time | 18 | 19, 76 | 65, 1,040 | 70, 2,671 |
| The same, with compiler threads at nice 10 (not kept) | 18 | 14, 37 | 40, 860 | 40, 2,195 |

\* Another job used two of the cores. † An idle second cluster held some of the CPU claims.

The conditions differ, so these rows do not prove what each change gains. The second row shows none: a saturated
loop spends the writes that it saves on shorter turns.

On a clean 32-core machine at full size, without the handshake threads, the steady figures were 47 and 195 ms.
The other firms had 88 and 2,179 ms during the failover.

**Why the others are still disturbed.** A profile in steps of 0.5 s shows about 2 s of disturbance:

- A reconnect took the client's loop 0.9 ms, so pacing them at one a millisecond paced nothing. Hence the threads.
- Every JVM takes paths for the first time and recompiles its hot methods. That takes 4 of the 18 cores, more than
  the handshakes (1.4) and the history scans (1.1) together.
- The load's loops then wait for their CPUs half of the time, although the processes use only 14 cores. A lower
  priority for the compilers hardly changed that, and I do not know what else they wait for.

Session resumption was not built. Its tickets would have to be valid on the other gateways, and TLS 1.3 would
still run the key exchange. A run with the load on other machines would show how much of this is the load's own.
