# One firm's retries ended a shard's leaders, and other uses of the heap were not counted

**Found by.** An independent test of the order path at its limits (a model). Its leads and a reading of every field of a shard gave the further uses.

**Symptom.** After 9,000,000 orders with text IDs, one firm resent its own 90,000. The leader exited with `OutOfMemoryError` at 512 MiB, and then its successor.
Separately, `status` and the alert `DiskUnhealthy` called a full heap a full disk.

**Cause.** The retry cache held 4M requests for each event loop whatever the heap. [Earlier fixes](uncounted-heap.md) had added one term at a time to an estimate that nothing
compared with the real heap, and that took a constant for all caches.

**Fix.** Three rules.

1. *Each use is counted, or shrinks.*

   | Use | Rule |
   |---|---|
   | Retry cache, ended IDs, unused-ID filters | Get half of what the other uses leave, at each health check |
   | Logs in memory | Counted. A loop takes a snapshot at a twelfth of its heap at the latest. |
   | Cached and unwritten blocks, key buffers, index tables, spans | Counted at their real size |
   | A leader's queues and tables of requests in flight | Counted, and freed after 2 s without an entry |
   | Highest and unindexed IDs, [bounds of closed days](../history/bounds-of-closed-days.md), busts | Counted as filters, with their snapshots and backup, and at a start |
   | Unsettled fills, streams, aliases, sessions, stored rejections, closing prices, fill samples | Counted as books (`ShardHeap`) |
   | Snapshots that peers download | Take from the share of those caches. A further upload waits unless it fits. |

2. *The live heap has a limit of its own* (`LiveHeapMonitor`), so a use that nobody has counted causes `busy`.
3. *A test compares the two*, so that such a use is noticed.

**Options that lost.**

- The heap after the last young collection: it includes all tenured garbage, so a healthy node would refuse orders.
- Concurrent collections alone: they free only whole regions, and a node that refuses orders allocates too little for the mixed collections that would free the rest. So a refusal needs a full collection.
- Keeping the constant for caches beside the new terms: by calculation, 64 lightly used shards in 576 MiB would have refused orders with two thirds of the heap free.
- A new reason for firms: every released client would have to learn it. Only the operator's tools changed.

**Tests.** `RetryCacheTest`, `EndedIdCacheTest`, `LeaderHeapTest`, `LiveHeapMonitorTest`, `HeapBudgetTest`, `UploadBudgetTest`, `HeapLimitTest.shouldRefuseOrdersWhileHeapThatNoEstimateCountsIsLive`,
and `HeapEstimateTest` on real nodes. `scripts/soak/measure-heap` makes the same comparison for an hour.

**Cost.** A small heap refuses orders sooner if many firms use many shards, and takes snapshots more often below 768 MiB for each loop. Above the live limit a node pauses for full collections,
for up to a twentieth of its time. A small heap answers a storm of retries with more searches.

**Not covered.** A replica must apply what its group has committed. So a node whose heap is smaller than its peers' can still run out of it while it replays its log or catches up
(`HeapLimitTest.shouldRefuseAStartWhoseDownloadsExceedTheHeap`). Cancels pass a full heap, and their IDs still add to filters and bounds.
