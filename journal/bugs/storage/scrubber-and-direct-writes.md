# Cached reads beside direct writes

**Found by.** Reading: `WalScrubber` reads unused blocks through the page cache while the writer replaces them with `O_DIRECT`, which open(2) advises against.

**Measured.** Two processes evicted and read a file on ext4 for 40 s, while a third read back each of its 96,852 direct writes through the cache. None was stale:
Linux invalidates the pages after the write.

**If a page were stale.** The scrubber evicts before it verifies, and a false alarm only rewrites the log. But the recovery after a killed process would end the log
before an acknowledged batch. It now evicts each segment first, when no reader is left, except after a failed sync, whose cached batch it writes again.

**Rejected.** Direct reads need a read-ahead of their own, or two device reads for each 4 KiB batch.

**Test.** `WriteAheadLogTest.shouldRecoverFromTheDeviceIfThePageCacheHoldsAnEarlierStateOfTheLastBlocks`.
