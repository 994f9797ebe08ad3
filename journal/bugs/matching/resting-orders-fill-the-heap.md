# Resting orders exhausted the heap of every replica

**Found by.** An attempt to reproduce [a leader's exit while it served a snapshot](../trading-day/archive-on-a-full-follower.md) (a model).

**Symptom.** One shard on nodes with a heap of 1 GiB was filled toward 3,000,000 resting orders, which is within its limit. When its snapshot had
reached 70 MiB, all three replicas exited with `OutOfMemoryError`.

**Cause.** The [heap limit](../storage/full-disk-refusals.md#the-heap) counted only ID filters. Books were not counted, nor were the copies that the encoding of a snapshot needs.

**Fix.** `HeapBudget` adds the allocated arrays of the books, rounded to G1's regions, and the snapshots that can be saved at once. Above the
[limit](../../../docs/operators/recovery.md#a-full-heap), the node's shards refuse new orders as they do for filters. That alone would let one firm stop all others. So from
three quarters of it, a leader refuses only the firms that dominate its shard. It does so outside the log, so no entry or format changes.

**Wrong guess.** Allocated memory alone seemed the safe measure. But arrays grow in steps and never shrink, so a node could stay above the limit without any
order. The limit now also requires that the live orders fill an eighth of it.

An independent test of this fix (a model) found the same mistake in the first limit: after one peak, an empty exchange held each firm to about 256 orders
in a shard. That limit now starts at a quarter of the shard's peak. Allowing the whole peak would let one firm reach the limit that refuses all.

**Tests.** `HeapLimitTest` and `HeapBudgetTest`. On real processes with heaps of 1 GiB, one run each, toward 3,400,000 orders of 20 firms in one shard:

| IDs | Before | After |
|---|---|---|
| Text | A replica exited with `OutOfMemoryError` | Refusals at about 1,190,000 orders. Trading resumed after four firms had cancelled. |
| Numeric | No exit at 3,300,000 orders, in a run that ended soon after | The same, at about 2,080,000 |

In four shards, one firm was refused while others traded, and the 1,000,000 orders of `open` met no refusal.

**Cost.** Each refusal of a dominant firm waits for a round of heartbeats, and so do the requests behind it on its gateway's link. A heap of 1 GiB holds
about 2,000,000 orders with numeric IDs in one shard, which is fewer than it sometimes survived.

**Later fixes.** Both exceptions for mostly empty books gave way to [compaction](books-never-shrank.md).

The first limit used only the leader's heap, so one firm could make a follower with a smaller heap refuse everybody. Each node now appends
that state to its keepalives, and the leader applies the limit for any connected voter. The independent test also found that `status` did not report
the first limit, which it now does. Earlier releases ignore both fields. `HeapLimitTest` shows both.

That test also exhausted heaps of 512 MiB with 64 evenly filled shards, which all doubled their arrays between two checks. A table now counts with its next
size from seven eighths of its capacity (`OrderStoreTest`). And a node with 64 shards used 300 MB after 2,000,000 requests with almost no resting order, which
exceeded the reserve of a third. The limit now leaves room for these caches (`HeapBudgetTest`). Both lower the number of orders that a small heap accepts:
with text IDs in 64 shards, refusals start at about 470,000 orders with 512 MiB, and at 1,850,000 instead of 2,120,000 with 1 GiB. No node exited in these runs.

**What remained,** until [a later fix](uncounted-heap.md).

- 64 shards exhaust a heap of 256 MiB with their caches alone, and `up` gives a node that little on a machine with 2 GiB. `MachineTest` has an expected failure.
  A fix must shrink the caches, because such a machine cannot hold three larger heaps.
- Checkpoints, of up to 64 MiB in a shard, are not counted. `HeapLimitTest` has an expected failure. Counting alone would let one credential stop all orders,
  and still exhaust the heap. A fix must also refuse the swaps that grow a table, outside the log.
- The snapshots that a backup pins are not counted, and must fit the reserve. In one run, they did so on a heap of 1 GiB with 1,872,000 orders in 64 shards.
  Counting them once they exist would come too late.
- The tables of price levels, of 5 to 36 KiB for each instrument, are not counted, and never shrink. An independent test (a model) saw this in the code;
  no real node has been shown to exit for it. `HeapLimitTest` has an expected failure.
