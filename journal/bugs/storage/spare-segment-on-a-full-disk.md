# A spare log segment took the space that was freed

**Found by** an independent test (a model), once: a follower stayed `recovering` after `day archive`.

**Symptom.** On real processes, a node that started with 10 MiB free had under 0.5 MiB seconds later, and again after 18 MiB had been freed.

**Cause.** The log pre-wrote its spares of 16 MiB whatever the free space. Like every write, that one waited on the full disk, so it took
each freed byte before a download could. Deletions of old segments waited behind it on the same worker.

**Fix.** Before each chunk of a spare, the log checks that the rest fits and leaves a segment's length free. Otherwise it deletes the
partial file, and tries again at the next roll.

**Test.** `WriteAheadLogTest.shouldPrewriteNoSpareThatWouldUseUpTheFreeSpace`. The real node now keeps its 10 and then 28 MiB.

**Cost.** Below 32 MiB, a log without spares continues in sparse segments, which are slower.
