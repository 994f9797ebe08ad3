# Empty books kept their memory until a restart

**Found by.** An independent test of the [heap limit for books](resting-orders-fill-the-heap.md) (a model).

**Symptom.** With heaps of 512 MiB, eight firms rested and cancelled 270,000 orders on one shard after another. In the fifth round, two
matching nodes exited with `OutOfMemoryError`. And after one peak, a dominant firm got `disk_full` beyond a quarter of that peak.

**Cause.** The pools and the index of an `OrderStore` never shrank. The limit made two exceptions for mostly empty books, which assumed that
new orders reuse that memory. Only the same shard could.

**Fix.** Once books take half of a node's limit, each health check compacts the stores that are at least half free. Both exceptions are gone.

- Handles already differed between replicas, so no result, entry, digest or format changes.
- A captured snapshot keeps the old pools, which are never written again. A suspended bulk cancel pins the handles.
- Compaction keeps the order of the handles, so it can only lower them. A listing now scans downward, and so misses no order.

**Options that lost.** Compacting without memory pressure would make every day's first orders grow the pools again. Restarting a listing
after a compaction could starve it.

**Tests.** `CompactionTest` compares results, reports, digests and snapshots with a replica that never compacts, and lists across a compaction.
`HeapLimitTest.shouldAcceptAsManyOrdersOfOneFirmAfterAPeakAsBefore` replaces two tests that expected a fixed share of the peak.
They sent text IDs after a peak of numeric ones, and a node that had no peak refuses those as early.
On real processes, all eight rounds now pass without a refusal.

**Cost.** A compaction does not yield. At a load average of 89 on 32 CPUs, moving 2,000,000 orders took 0.3 s, or 0.6 s with text IDs. So a store
with over 524,288 live orders is not compacted, and its spare memory counts toward the limit.
