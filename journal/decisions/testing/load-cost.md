# The load generator's cost, stalls and backlog

Continues [edge-cpu.md](../performance/edge-cpu.md) and [load-generator.md](load-generator.md).

## Problem

The budget for the generator and the client library is 450 ns a request, without sockets and TLS. A
profile of `open` at 2.2M/s on 6 threads gave about 1,100 ns. The process also stalled at the step to
the burst, and one shard's backlog delayed the requests of all. **The budget is still missed** for `open`.

## Method

All figures are from 32-vCPU AMD EPYC virtual machines whose host was oversubscribed: single trials
lost 27 to 354 CPU seconds to steal time. Rounds of one build differ by up to 30%, so most single steps
could be judged only by their share of a profile.

- **Real runs:** the samples under the tick, the submit task and the frame handler, over 6 s of a burst,
  divided by its requests.
- **`LoadCostBenchmark`:** one thread replays recorded answers. It has no kernel to evict its caches, and
  includes about 8% for its own event loop.

## Results

| ns per request | Before | After |
|---|---|---|
| Real `open`, 2.2M/s, 6 threads, one run for each build | 1,110 (354 s of steal) | 680 at 9da7c5df (27 s), 830 at 733ad046 (130 s) |
| Real `quoting`, 3.5M/s offered and 3.1M/s achieved, with refusals | Not measured | 675 |
| Benchmark `open`, median of 7 rounds in each of two simultaneous JVMs | 589, 635 | 517, 546 |
| Benchmark `quoting`, the same | 364, 386 | 304, 297 |

The benchmark's "before" already has the packed messages. The last build also decodes a time in each report.
With one connection instead of 42, the benchmark's `open` took 411 to 493 ns against 480 to 590, so a very busy
connection is the cheaper case. Connections were already dealt to threads by their expected load.

The whole process still took 3.8 to 4.2 cores at 2.2M/s, against 4.0 before. A loop with spare time spends it on smaller
writes: sockets, TLS and sleeping are now over half of its samples. What remains in Java is mostly cache misses, of
which those of the request table take a sixth of its time.

## What was changed

| Change | Evidence |
|---|---|
| Requests take 32 bytes in a shared frame instead of 65 in their own, and results 20 instead of 33 | Frame dispatch, SBE flyweights and the copy of each request left the profile. Not measured alone. |
| One draw picks kind, side, type and target; prices, open orders and the resting bitmap use arithmetic instead of branches; free slots are found 64 at a time | With the next two rows, the benchmark's gain above. Not measured alone. |
| Fills are batched as seven words, and instrument digests are updated 128 at a time, with 5 hashes instead of 7 | Checking fills fell from 11% of the load's samples to 3%, and the digests take 3% more. |
| Latencies are one increment in a flat table, and become histograms only for a report | Not measured alone. |
| A late aggressive fill records its latency in its batch | Before, each one emptied the batch and read the clock, so a session that was behind cost more. |
| Draws come in blocks of 4,096 instead of 128, and only results prefetch a session's queues | Drawing blocks fell from 1.8% of the samples to 1.1%. The queues stayed at 2.0% and 2.3%, so that part gained nothing. |

Results share the message of the reports. A gateway gives a session about one result and two reports
for each batch of a shard, so a message of their own would have held one element.

A packed request has fixed widths. Varints would save about 8 more bytes, but each waits for the one
before it. That variant was not built.

## Stalls

An allocation profile showed 5 MB/s, over half of it the results of the TLS engine. With a young
generation of 1.9 GB, a run of 130 s needs no collection. The tick is now one repeating timer, which
allocates nothing. The stalls that remained were recompilations: a burst is the first time that a
buffer grows, a frame is split between reads, or a write exceeds one TLS record.

So `load` first runs its workload for 0.8 s against a venue in its own process, over loopback and
TLS, faster than that venue can answer and with a few refusals. An in-memory transport would have
been simpler, but half of the traps were in the transport and in Netty.

| Step from 50,000/s to 500,000/s, 8 shards, busy machine, one run each | Deoptimizations in the first 4 s | p99 of the first second |
|---|---|---|
| Without the warm-up | 86 | 367 ms, and it fell further behind |
| With it | 4 | 47 ms |

The latencies also depend on the cluster, and the run without the warm-up was the second on it. Two
of the four were caused by **sizing a list in advance**: its growth branch had never run, so the first
overflow discarded the code of all checks. Those lists now start small, and doubling one takes microseconds.

At 2.2M/s on the full cluster, a burst of 13 s then had no collection and 8 deoptimizations. Three came from the limit on a
tick's requests, which now shares a branch with another limit; that change was not measured. An overloaded `quoting` had
44, among them a full window and a write of several TLS records, which the warm-up does not reach reliably.

## A backlog for each shard

| Option | Verdict |
|---|---|
| A fixed share of the 4M pending requests for each shard | Rejected. At 62,000, a hot shard's load would become closed loop after a 60 ms stall. |
| Drop a full shard's requests, and count them as refused | Rejected. Their latency would be missing from the percentiles. |
| A shard may hold as many as there is space left; its further new orders wait as 16 bytes each | Chosen. One dead shard takes half of the space, and healthy ones always fit. |

The space is also limited to what the request table has free, because doubling 64 MB of records
stalls every shard. Cancels and replaces are never postponed by shard: they need their target's
record, and the resting orders bound their number.

## What lost, and wrong guesses

- That `UnsettledFills.addFill` took 9%. The profiler gave it the samples of the whole loop that checks fills.
- That removing mispredicted branches would halve the time. It gained 13 to 20% in the benchmark. The rest is
  a flat tail, and in real runs even tables of 19 KB miss the cache.
- Records aligned to cache lines, with `-XX:ObjectAlignmentInBytes=64` (6b7c46f1): the checks fell from 25.1, 24.7 and
  25.4% of the benchmark's samples to 24.1, 23.9 and 24.2%. That is not worth the option.
- One multiplication for the offsets of a packed report, instead of three bit counts each: decoding
  fell from 8.8% to 7.6% in one pair. Not kept, since it is harder to read.
- `InlineSmallCode` of 1,000 or 8,000: 471 to 640 ns and 481 to 641 ns, against 415 to 627.

## The client without `sun.misc.Unsafe`

The SBE generator accepts only subclasses of Agrona's buffers, which all call it. Overriding the
methods in use would fail at run time when the schema first needs another. So the build renames the
buffer type in the generated sources to `WireBuffer`, and a missing method fails to compile. JDK 25
also warned when Netty loaded epoll, so the transport uses native code only where the JVM permits it.
