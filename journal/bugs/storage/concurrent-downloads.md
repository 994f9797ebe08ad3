# Concurrent downloads together filled a disk

**Found by.** Reading, during the fix of [a download's state](download-without-space-for-its-state.md) (a model).

**Symptom.** Two snapshots each fitted into the free space, and both were written. The full disk then stopped the node's other groups.

**Cause.** Each download compared only its own size with a measurement up to 250 ms old, and extents did so only below a quarter of the reserve.

**Fix.** A download reserves all that it still needs in the node's `DownloadSpace` before it writes, until its attempt ends. Bytes that were
written since the last measurement count too.

**Test.** `DownloadSpaceTest.shouldNotFillTheDiskWithConcurrentDownloads`, with one and two event loops. On real processes, two snapshots of
about 62 MiB filled 100 MiB in four of four starts before the fix, and in none of four after it.

**Cost.** A download that cannot finish now waits at once, also above the reserve. The log and the node's own snapshots reserve nothing.

**No leak.** A reservation was suspected to outlast `stopReplica`, which does not end a download. But both callers require a running or preserved
state, so none exists then. A reservation that a storing step renews after its attempt has ended lasts only until the scheduler postpones or restarts that download.
