# Transport and its simulator

## Problem

The design estimates about 1 GB/s over loopback at peak, mostly in frames of under 100 bytes, all under TLS. The same application code must run in a deterministic simulator.

## Decisions

**Frames bypass Netty's pipeline.** Netty's length-field codecs make a buffer and a pipeline traversal for each frame. Here a sender appends to one `byte[]` for each connection, which is copied to a direct buffer and written once at the end of the iteration. A receiver copies each decrypted buffer to a `byte[]` and hands out views. That costs one more copy each way, and keeps reference counts out of all other modules. The codec variant was not built or measured.

**A task that a loop submits to itself waits for the next iteration.** Netty keeps draining its task queue before it polls sockets again, so a task that yields by resubmitting itself would hold them up.

**The preamble is inside TLS.** A plaintext preamble would let a channel move to its loop before it has TLS state, but then an unauthenticated peer could spend a matching loop's time on handshakes. The channel moves after the handshake instead, while the dialer waits for the reply byte. The client port has no such pause in its protocol, so its channels move first.

**A simulated partition stalls and never drops.** TCP cannot lose a frame in the middle of a connection, so a simulator that did would report failures that cannot happen. Loss occurs only at a connection's end. Delivered frames are overwritten, to expose a handler that keeps a view.

## BoringSSL against the JDK's TLS

Two hosts in one JVM, one loop each. One side writes 64-byte frames and waits for a 4-byte reply. The figures are CPU time of both loops for one exchange, in three alternating runs of 1.5 s. The 32-core virtual machine was shared, with a load average near 56, so they are rough.

| Bytes in one write | BoringSSL | JDK 25 |
|---|---|---|
| 1 KiB | 103, 39, 38 µs | 49, 54, 76 µs |
| 64 KiB | 202, 149, 126 µs | 195, 212, 267 µs |

BoringSSL lost the first pair and won the other two. Its medians are about 30% lower, so nodes use it. The client library leaves it optional, since it adds native code to a firm's application.

A small exchange is two writes, so one write with its read and wake-up costs about 20 µs, against under 2 ns for each further byte. A write costs as much as 10 KiB of payload, so the number of writes matters more than the copies. A repeating 200 µs timer fired every 313 to 365 µs.

## What a write costs

A C program with two threads exchanged 780 and 2,900 bytes on each of 64 loopback connections every millisecond, on the same busy machine. A write took 11 to 13 µs, and 15 µs with its read, in nearly all of 12 runs. BBR, CUBIC and Reno did not differ, nor did polling and blocking. The profile is spread over the whole TCP stack, and entering the kernel is about 2% of it. So io_uring was not built. Only fewer writes help.

Writes now bypass Netty's pipeline while the socket has space, and all connections of a loop share the buffers for encryption and framing (560172c). Outside the system call and TLS, writing took 10% of a gateway's samples before and 4% after, in profiles at different rates.

## Which connections to write, and when

With 256 connections and 1M requests/s, nearly every connection has a frame in every millisecond. All runs below are `open` with one replica for each shard, one run each, on the shared machine.

One load thread and one gateway loop, 64 connections, 300,000/s:

| Rule | Ack p50, p99 (ms) | What happened |
|---|---|---|
| All connections in each iteration | 16, 32 | A request waits for several long iterations. |
| 8 an iteration, more after a long one | 20, 41 | The quota fed on itself until iterations took 5 ms again. |
| The same, growing 7 times more slowly | 24, 64 | |
| 4 an iteration, hardly growing | 34, 122 | The load had time for 90,000 tiny writes a second. The gateway did little but read them, and its own writes starved. |

My guess that short iterations alone would cut latency was wrong: the less busy side must be held back. So writes now have a token bucket. Six load threads and six gateway loops, each pinned to a core, 256 connections:

| Requests/s | µs for a token | Ack p50 (ms) | Cores, load + gateways | Packets/s |
|---|---|---|---|---|
| 1M | 1 (no pacing) | 9.1 | 5.9 + 6.0 | 658,000 |
| 1M | 35 | 8.2 | 5.6 + 5.9 | 472,000 |
| 1M | 60 (chosen) | 9.4; 16.3 on a cold cluster | 4.8 + 5.7 | 335,000 |
| 2M | 60 | 19.2 | 5.5 + 5.6 | 268,000 |
| 2M | 100 | 15.7 | 4.9 + 4.9 | 197,000 |
| 300,000 | 60 | 5.2 | 3.6 + 5.1 | 410,000 |

Pacing saves CPU time and packets, not latency. The best interval rises with the rate; making it adaptive is untried. Unlike the pacing of [event-loop-pacing.md](event-loop-pacing.md), it delays nothing on a quiet loop. A loop that waits for tokens sleeps outside `epoll`, since spinning took up to 60% of a core.

At 300,000/s a request waited 0.5 ms for its connection's turn. In an unpinned run, a gateway's links waited 0.9 ms for theirs and its clients 1.7 ms. So about 3 ms of the median is spent here, and the target of a 4 ms p99 is missed. Without pinning, the median at 1M/s was 14 to 28 ms.

**Reads.** A client got four reads of 32 KiB in an iteration. Near saturation, the connection with a tenth of the flow fell behind all others. It now gets one more read for every two sockets that the previous iteration read. That this limit was the cause is calculated, and the gain is not measured.

## Not tried

Kernel TLS, and delaying passive fills until the connection's next result.

## Shorter turns, tried again

A third of `normal` (100,000/s, 86 connections, two pinned gateway loops, three load threads and all 15 matching loops) on 14 shared cores. The setting changed every 4 s within one run, in two passes. Ranges are over six single seconds.

| µs for a token | Links to nodes | Ack p50 (ms) | p99 (ms) | Cores, load + gateways |
|---|---|---|---|---|
| 60 (kept) | Half the rate | 5.4 to 7.2 | 15 to 27 | 1.6 + 1.7 |
| 60 | The same rate | 5.8 to 7.3 | 15 to 19 | 1.6 + 1.8 |
| 60 | Unpaced | 5.7 to 7.3 | 16 to 34 | 1.6 + 1.9 |
| 30 | The same rate | 4.6 to 7.1, and once 27 | 13 to 25, and once 136 | 2.1 + 2.0 |
| 40, spinning for tokens | The same rate | 5.2 to 6.5 | 16 to 46 | 2.6 + 2.0 |
| 30, spinning for tokens | Unpaced | 4.4 to 5.4 | 14 to 30 | 2.2 + 2.0 |

The best saves about 1.5 ms of the median for 30% more CPU time, saturates the gateways, and leaves the p99 where it was. I had guessed that the links' turns were free to remove, but their writes take the time from the clients' turns. At 1M/s, sockets and TLS are about half of a gateway's samples and 30% of the load's. The rest is spread over cache misses, with no method above 7%.
