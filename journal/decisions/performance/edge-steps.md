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

## The pace of writes

All of these ran on 32 vCPUs of an AMD EPYC host with 28 to 280 s of steal time in a run, and all verified. A write took about 19 µs there, as inferred from the
gateway's queue. `open` at 3M/s for 15 s, one run each:

| Matching, gateway and load loops | p50, p99 in ms | Gateways busy |
|---|---|---|
| 15, 6, 5 | 7.6, 25 | 67% |
| 18, 4, 4 | 13.8, 50 | 85%; the load's iterations took 2.6 ms |

So the edge cannot give up loops yet. Then all processes changed their setting every 268 ms, in shuffled order, for 40 s. Figures are medians of a setting's periods.
Intervals are multiples of the median write.

| Clients, links | Further rule | 300,000/s: p50, p99 | Served of 4.5M/s offered |
|---|---|---|---|
| 4.5, 9 (kept) | Shorter for small writes | 3.50, 7.1 | 3.67M |
| 4.5, 9 | Also parts of nets sized by the time between them (`947a4d9e`), as in all rows below | 3.45, 7.5 | 3.85M |
| 4.5, 9 | Instead of the rule for small writes, 0.4 more writes for each idle write duration (`55bc5848`) | 3.90, 7.7 | 3.65M |
| 4.5, 9 | The same with 1.5 | 3.40, 7.3 | 3.62M |
| 3, 9 | None | 3.60, 7.4 | |
| 4.5, 5 | Shorter for small writes | 3.65, 8.1 | |
| 4.5, 36 | The same | | 3.77M |
| 9, 18 | The same | | 3.86M |
| 9, 36 | The same | | 3.97M |

**Wrong guess: that a gateway's idle third could buy latency.** The run at 3M/s that should have decided it had 280 s of steal, and a median of 16 to 22 ms
under every setting. So that is open, and neither change was kept.

Under overload the matching loops were 96% busy and the gateways 70%. The first two rows differ by 5% with the same pace, so the slowest pace gains between 3 and 8%.
A gateway that slows its writes while its shards are behind was not built.
