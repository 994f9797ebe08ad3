# Open: resting orders can exhaust the heap of every replica

**Found by.** An attempt to reproduce [a leader's exit while it served a snapshot](archive-on-a-full-follower.md) (a model).

**Symptom.** One shard on nodes with a heap of 1 GiB was filled toward 3,000,000 resting orders, which is within its limit. When its snapshot had
reached 70 MiB, all three replicas exited with `OutOfMemoryError`. None was known to be serving a download. One was restarted, and held that snapshot in 416 MiB.

With a snapshot of 80 MiB that was mostly checkpoints, the leader served two minutes of probes and downloads without an exit. Its heap
reached 1,022 MiB before one collection, so the margin was small.

**Cause.** The [heap limit](full-disk-refusals.md#the-heap) counts only ID filters. Books are not counted, nor are the copies that the encoding of a snapshot needs.

**Not built.** Add about 160 bytes for each resting order to that limit, and those of the largest shard once more for its snapshot. A book keeps its
memory after cancels, so the count alone would not bound the heap.

**Test.** None.
