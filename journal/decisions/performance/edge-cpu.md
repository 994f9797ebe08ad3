# CPU time of the load generator and the gateways

## Problem

On one 32-vCPU machine, `load` and the gateways each have a budget of 5 cores at 3M requests/s. They
took 7 and 5.5 cores at 1M/s. **Both budgets are still missed** by the changes below.

## Method

`load open --rate 1000000 --duration 12 --seed 1` against a fresh default cluster, with the CPU time
of the event loops read from `/proc` over the middle third of the burst. The AMD EPYC virtual machine
was shared and had up to 22% steal time. Every run was verified; none met the latency limits. A run
marked * was overloaded and reached only 58% to 98% of the rate, so it understates the cost.

## The generator

Its profile was almost all serial cache misses. User cores of 8 loops with `--send-interval 2000`:

| Variant | Three runs |
|---|---|
| ZGC, each answer checked on arrival | 5.80, 6.09, 5.35* |
| Parallel collector with huge pages | 4.15*, 4.99*, 2.35* |
| The same, with the prefetching of d20b3cd and 3804425 | 4.03, 4.10*, 3.93* |

Together they save about 30%. These runs cannot separate the collector's part from that of d20b3cd.

- d20b3cd checks results and fills in batches of 128, and first loads their buckets and then their
  records in short loops. Results keep their arrival times. The accesses to a result's record fell
  from 14% of the samples to about 2%.
- 3804425 prefetches pooled objects, draws firms and instruments in blocks, and samples filled orders
  only if the workload cancels them. By itself: 4.45 to 4.22 user cores at the default interval, one
  run each, which is within the noise.

The per-order table stays. A digest of remaining quantities cannot tell whether a fill follows a
cancel, and cancels need the table to draw their targets. G1 was not tried: the client stores
several references for each request, and G1 runs a fence for each.

**Pauses are the price.** A full collection after the books are filled keeps 1M records out of the
measured pauses. At 1M/s a young collection comes every 4 s. It takes 4 to 6 ms in steady state, and
20 to 85 ms while a backlog grows the pools. With a 1 GB initial heap, a backlog of millions made the
heap grow, and pauses reached 555 ms. That may be why more of those runs were overloaded. The heap
now starts at 3% of the memory. In one run with 16% steal time, the longest pause was then 125 ms,
but the cluster was overloaded all the same.

## The gateway

83b45f3 removes the reference stores for each request, result and report. With a 4-thread generator,
the gateway loops went from 2.46 to 2.38 user cores, one run each: within the noise.

At 1M/s, 55% to 68% of a gateway loop's samples are in writes to sockets, and only 20% to 23% in
frame handlers. Delivering nets is 1%. The messages were not made shorter, since copying is about 3%
of the samples and all of TLS's native code 8%.

## Wrong guess: a longer send interval saves system calls

| `--send-interval`, `--threads` | Generator, user + system cores | Gateways | Median latency |
|---|---|---|---|
| 1,000, 8 | 4.29 + 2.37 | 2.56 + 3.10 | 10 ms |
| 2,000, 8 | 4.03 + 1.96 | 2.42 + 3.06 | 11 ms |
| 2,000, 4 (saturated) | 3.03 + 0.91 | 2.46 + 3.06 | 18 ms |

The gateways gain almost nothing. A loop with spare time iterates faster and writes smaller
segments, so its CPU time says little about its capacity. The default interval stays at 500 µs.

## The redesign

A loop with spare time spends it on smaller writes, so these figures are rates at saturation: `open`
for 6 s over 64 connections and 10,000 firms, against one gateway loop and one replica for each
shard. The machine was shared, with under 0.1 cores of steal time where it was read. Variants ran
alternately, and every finished run was verified.

| One load thread | Thousand requests/s |
|---|---|
| Before | 377, 400, 340 |
| [A table that the ID indexes](../testing/load-generator.md) (1b8daaa) | 507, 392 |
| Also [flat queues in the client](../client/client-sessions.md) (adab3e1) | 436, 464 |
| Also direct writes, and each connection's requests submitted together (73bc017) | 522, 570 |
| Also packed messages, [pacing](transport.md) and the JVM's default trap limits | 679, 667, 570 |

| One gateway loop, from three threads with `--send-interval 5000` | Thousand requests/s |
|---|---|
| Before | 729, 755, 752 |
| After | 1,166, 1,156; the third run did not start, while the machine stalled for 20 s at a time |

That is 1.7 and 1.55 times as fast. The goal was three to four times, so **both budgets are still
missed**: with 256 connections, 2M/s takes about 5 cores on each side. The first two steps are within
the noise by themselves.

**Packed messages.** A gateway decoded each report from varints and encoded 86 bytes of SBE. Now the
leader writes 35 bytes, which the gateway copies, and a net takes about 10 bytes instead of 44. With
one replica, network bytes fell from about 420 to 300 a request. Plain SBE stays the default on the
wire, so that generated codecs still suffice for a client.

**Wrong guesses.**

- That the codecs were slow. With warm caches, encoding or decoding a message takes 12 to 52 ns, under
  a tenth of a gateway's time. Handwritten SBE codecs were therefore not built.
- That tables of 40 to 200 KB stay in the cache. Socket traffic evicts them within milliseconds. On
  this machine a serial miss cost 170 to 255 ns, even within 2 MB, and an overlapped one 3 to 24 ns.
  So every gain came from touching one connection's data at one time, or from prefetching in bulk.
- That stores are free. Appending in turn to 64 cold buffers cost 160 ns a request.

## What remains

About half of a gateway's time and a third of the load's is sockets and TLS. Connections go to gateway
loops round-robin, so the loop with the busiest firm carries up to a tenth of the flow more than the
others, and saturates first. Sessions [now move by load](../gateway/session-balancing.md).
