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

## What remains

The client library is 40% of the generator's time outside the transport. A result follows four
dependent references: sender, window, slot array and pending request. Overlapping those misses needs
a batch across the sessions of a loop that keeps each session's order of events. It is untried.
