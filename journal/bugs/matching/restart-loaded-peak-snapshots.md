# A restart loaded the peak of every compacted shard

**Found by.** An independent test of the [compaction of books](books-never-shrank.md) (a model).

**Symptom.** With heaps of 512 MiB, eight firms rested 800,000 orders, traded until the shard had a snapshot, and cancelled them, on seven shards in turn.
After `down` and `up` of the empty exchange, the matching nodes exited with `OutOfMemoryError`.

**Cause.** A compaction removed a shard's peak from the heap limit, but not from its snapshot. A mass cancel adds almost no log, so no new snapshot was due.
A start restores all snapshots before it replays the cancels, so it needed the sum of the peaks.

**Fix.** A compaction that releases more than 1/1024 of the maximum heap requests a snapshot. Neither that snapshot nor the log after it holds the peak.
A snapshot causes no compaction, and the next compaction needs half of the orders to end, so there is no loop. The threshold keeps a small
book that fills and empties from saving a snapshot at each health check.

**Tests.** `SnapshotSchedulerTest` expects exactly one snapshot after a large compaction, and none after a small one. On real processes, the same
seven rounds left no snapshot above 3 MiB, instead of five of 15 MiB, and the exchange restarted.

**Cost.** While books take half of their limit, a shard saves one more snapshot each time that its orders halve.

**What remains.** The limit stops counting the peak at the compaction, before the new snapshot is durable. A node that stops in between loads that peak once more.
Snapshots that an earlier build stored keep their peaks until they are replaced.
