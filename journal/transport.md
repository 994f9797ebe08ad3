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

## Not tried

io_uring, kernel TLS, and polling briefly before sleeping.
