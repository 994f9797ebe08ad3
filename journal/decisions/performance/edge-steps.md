# The load generator, the client library and the gateway, step by step

## Problem

At 2.4M/s a request took 869 ns in the load generator and the client library, and 507 in a gateway's routing. The targets were 430 and 250.
**Both are missed**: the first fell by about a fifth, and the second by about a sixth.

## Method

The machine is a 2.1 GHz Xeon whose other CPUs ran builds. One build of `LoadCostBenchmark` took 430 to 830 ns within minutes, probably as the other hardware
thread of its core was idle or busy. So builds took turns in one JVM, each under its own class loader, and figures are medians of the ratio in a round.
Two copies of one build differ by up to 5%.

A small cluster showed what that benchmark cannot: one load loop with 51 connections, one gateway loop and one replica of each shard, at 900,000/s.
That is one loop's part of 4.5M/s.

## The load

| Change | Time against the build before | Kept |
|---|---|---|
| Prefetch loops of a few instructions; 256 slots in a scan; batches of 128 answers; records written as whole words | `open` 0.92, 0.93, 0.92; `quoting` 1.00 | Yes |
| Exponential values drawn in blocks, and none for a taker | `quoting` 0.91, 0.95, with the two changes below, which that flow hardly uses here | Yes |
| The client's ring shrinks after a backlog; a clock read for 16 events instead of 4 | Not visible without stalls and a real clock. They were 48 and 40 ns in the cluster's profile. | Yes |
| Hashes of 512 fills by column, for the JIT compiler to vectorize (`de4874ca`) | 1.05, 1.09, 1.02, 1.03 | No |
| Five trims: checks hoisted out of a frame's loop, cached counts, a prefetch of a session's shard words | 0.98, 0.99, 0.96, 1.00 | No |

In the small cluster, with the first four rows, the generator and the library took 401 + 271 ns, against 520 + 326 and 496 + 368 before and after.
The gateway, which had not changed, took 357, 362 and 360. Matching was overloaded in the last run. The median latency of quiet seconds fell from 9 to 5 ms,
because a saturated loop's iteration lasts its socket time divided by the share that requests leave.

**Wrong guess: that this code had slack for a factor of two.** No method has over 6% of the samples, and decoding a report, the largest step, takes about 20 ns.
The old prefetch loops had so many instructions that few misses overlapped, and that was the only large fault.

## The gateway

Nanoseconds for a request in `GatewayBenchmark`, with 1 MiB and 8 MiB written between the stages:

| Build | 1 MiB | 8 MiB |
|---|---|---|
| Before | 315, 314, 298 | 443 |
| Fixed-width records to the leader, and the step's time instead of three clock reads for a batch | 269, 269, 252, 255 | 388, 390 |
| Also no prefetch of a batch's buffer (not kept) | 248, 254 | 407, 420 |
| Also none in `FrameEncoder` (not kept) | 241, 249 | 377, 392 |

The two kept changes were not measured apart. In the cluster's profile the varints were 46 ns, and the clock reads that went about 40. The leader spent 48 ns on
those varints; its gain was not measured. A record grew from 28 to 37 bytes.

A batch has about four requests at 2.4M/s, so two fifths of the routing is for each batch, and falls as the rate rises.

Of the 141 bytes that a gateway sends for a request, about 80 are two reports, 20 the result, 28 the record and 7 nets. Copying and encrypting them is
a small part of a write, so they stayed.

One connection carried 1M/s for 15 s through one loop on each side, with nothing refused. The gateway's loop was 69% busy.
