# The nodes' garbage collector

## Problem

I began with ZGC, because the latency limit is 10 ms and Raft entries stay on the heap for seconds.
The first profile showed 2 µs per request and replica, against a budget of 0.5, spread over every
first touch of a table. A pointer-chasing test on the busy machine explained it:

| Working set | 4 KiB pages | Huge pages |
|---|---|---|
| 4 MiB | 148 ns | 26 ns |
| 64 MiB | 242 ns | 171 ns |
| 256 MiB | 341 ns | 204 ns |
| 1 GiB | 476 ns | 264 ns |

ZGC's heap is shared memory, for which this kernel, like the default one, gives no transparent huge
pages. Touching new memory also cost up to 3.8 ms per MiB.

## Options

`open` at 1M/s for 15 s at `a72aaf9`, one run each, with the same collector in nodes and load. The
last four use huge pages and a pre-touched heap. The two ZGC runs had the most steal time, so the
table overstates its loss.

| Collector | Achieved | Ack p50 | Steal |
|---|---|---|---|
| ZGC, growing heap | 567k/s | 3,654 ms | 177 s |
| ZGC, pre-touched | 859k/s | 171 ms | 132 s |
| Parallel | 996k/s | 37 ms | 49 s |
| G1 | 925k/s | 51 ms | 11 s |
| Shenandoah | 929k/s | 75 ms | 9 s |
| Shenandoah, generational | 636k/s | 1,376 ms | 4 s |

Then I moved the Raft log into 1 MiB pages, which G1 never copies. Young pauses of a matching node
at 1M/s were then 4 to 15 ms with G1 and 5 to 25 ms with Parallel. Shenandoah paused for at most
2 ms, but fell behind the load (p99 12 s in a 30 s run, against 167 ms for Parallel).

## Decision

G1. Parallel is as fast or faster, but must at some point collect the old generation in one pause.
Three things had to be fixed for G1:

- **Heap growth.** With pre-touching on, G1 touched new memory inside its pauses, which took 3.7
  cores of system time. The heap now starts large and grows only when full.
- **Frequency.** With 384 MiB of young generation a matching node paused about every 1.5 s. With
  4 GiB it paused four times in a 21 s run, for up to 27 ms. The price is memory: 41 GiB for the
  local cluster instead of 25. Temporary clusters skip it.
- **The write barrier.** On JDK 25, G1 fences after a reference store into a tenured object, and the
  reused holders stored enums for each event. After they were changed to hold codes, matching loops
  took 5.9 user cores with G1 and 6.4 with Parallel. I did not isolate that change's gain.

Not tried: ZGC with the hot tables off the heap on huge pages.

## Deployed heaps

Bundles started with a quarter of the host's memory and could grow to half. At 10M/s, G1 grew them in mixed
collections and touched the new pages inside the pause: 692 ms on matching nodes and 1.4 s on ledger nodes. With
fixed heaps, the longest pauses in six runs were 66 ms on matching nodes, 78 ms on ledger nodes and 123 ms on gateways.
A cluster of 69 nodes was up in 16 to 18 s.

Half of a host of 60 GiB is beyond compressed references, and the JVM then silently does without them. Asking for
them explicitly makes it cap the heap at 29.5 GiB instead.

## The first collection

On an idle machine at 2M/s, a matching node paused for 56, 20 and 5 ms, ten seconds apart. So the steady state was
fine, and the large young generation was itself the fault: nothing was collected before the burst, so the first pause
copied all 300 MB of books and tables, and the second copied them again.

| Option, one run each | Pauses of matching nodes in the burst, in ms |
|---|---|
| Fixed young generation of 2.5 GiB | 37 to 63, then 20 to 28, then 4 to 7 |
| The same, tenuring at once | First pause 26 to 53 |
| Generational Shenandoah | 2 to 25, and it served only 1.3M/s of 2M/s |
| A periodic collection every 5 s | 5 to 24, but every other one starts marking, whose remark took 6 to 19 |
| Adaptive young generation, pause goal of 10 ms | 5 to 12, every 2 to 3 s, because the young generation stays small |
| **Adaptive, default goal** (3M/s for 35 s) | 6 to 10, every 5 to 7 s; 0.13% of the time |

In a later run that was overloaded, the same settings gave 5 to 25 ms. The goal of 2 ms is missed. A pause that copied only 29 MB took 5.3 ms, of which the copying was 1.1; the rest is waking
workers and freeing 2,000 regions. ZGC was not tried again, because this kernel still gives it no huge pages.

Three more settings came from the logs of a 16-shard cluster, and were not timed alone:

- G1 sizes the young generation without the large arrays that are allocated meanwhile. On a ledger node those were 70% of
  it, so the heap filled and grew inside a pause of 50 ms. The young generation is now at most 45%, with a reserve of 25%.
- The same arrays count toward the marking threshold, and caused ten pauses in a row. It is now a fixed 70%.
- Without class unloading, remark took 2 ms.

Ledger nodes still pause for 6 to 38 ms, on two collector threads. Their cache of recent epochs is 64 MiB of small
arrays, of which every collection copies the new ones. No order waits for that, and settlement's p99 was 170 ms at 2M/s.

## Large arrays in a mixed phase

With random and text IDs at 3M/s, each matching node paused once for 700 to 1,600 ms, 30 to 46 s into the burst. Its heap of 8 GiB was full and grew inside the pause, although a young
generation of 30% and a threshold of 60% should fit. But G1 tests that threshold only outside a mixed phase, and the marking at the warm-up's end began one that lasted five collections. In the 25 s before the
fifth, the node allocated 2.7 GB of large arrays beside 2.5 GB of small objects. In a small cluster, most were log pages, ended IDs, the copies for snapshots and filters.

| Random numeric IDs for 90 s, 8 GiB, one run each without steal | Heap at the end | Longest pause of each matching node, ms |
|---|---|---|
| `f1030364` | 9.2 GiB on the first node | 105, 63, 101 |
| `-XX:G1MixedGCCountTarget=1`, with [fewer bytes](../history/bytes-of-unordered-ids.md) | 8 GiB | 37, 56, at most 40 |

Matching nodes now have that option, and a young generation of at most 20%. With the fixed heap of 12 GiB, that is the size with which these runs were made. The option's mixed collections took 27 to 43 ms.
With the larger heap, the longest pause in two overloaded bursts on a busy machine was 117 ms. That was not timed on a quiet machine, and neither was `open`.
