# The fill buffers of past sweeps made empty books refuse orders

**Found by** an independent test of the matching nodes' heap (a model).

**Symptom.** With a heap of 512 MiB, one market order filled 135,000 orders on each of 20 shards. On the next day, with empty books, 1,700 of a firm's 2,000 orders were `disk_full`.

**Cause.** A shard kept a settled epoch's buffer for reuse whatever its size, and sized the next one from the peak. That was so in 0.4.0 too. Since 9bcb063b the heap estimate
includes these buffers, and it counted their empty capacity again for a snapshot and a backup, which copy only fills.

**Fix.**

- Each seal releases the empty buffers whose capacity exceeds four times the largest unsettled epoch, or 256 fills if that is more. An idle shard seals too, so it keeps 12 KiB at most.
- A snapshot and a backup are estimated from the unsettled fills.
- `TradedValues` drops its reference to the last buffer that it has read. That one was found by reading, and has no test.

A fixed maximum size was not chosen: a shard whose every epoch exceeds it would allocate a buffer for each.

**Tests.** `ShardEpochsTest.shouldReleaseTheBuffersOfSettledLargeEpochs` saw 3.9 MB kept without the fix. `shouldReuseBuffersWhileTheFillCountVariesByAFactorOfTwo` guards the reuse.

**Cost.** A burst after quiet epochs grows its buffer again, by doubling. The effect on latency was not measured.
