# A node exited on a quota or a lack of inodes

- **Found by** reading; the manual listed it as a limit.
- **Symptom.** A write that failed for lack of space ended the node, instead of waiting, if 8 MiB or more appeared free.
- **Cause.** Java has no error numbers, and the text of an error depends on the locale. So `SpaceRetry` measured the free bytes, which show neither a quota nor inodes.
- **Fix.** It also compares the text with `strerror` of `ENOSPC` and `EDQUOT` in the same process, and so in the same locale.
- **Tests.** `SpaceRetryTest.shouldDetectTheKernelsErrorAlthoughSpaceAppearsFree`, with the real error of `/dev/full`, and `shouldDetectALackOfInodesAndAnExceededQuota`.
  On a tmpfs without inodes, a node of release 0.4.0 exited, and this build waited and then caught up, in one run each. No real quota was tried.
- **Cost.** Such a node shows as stalled, not as full, and gives no warning before. Its log says that it waits for space.

**Open: an error at a sync.** Linux may have dropped the pages that it failed to write, and a second sync then succeeds without them. Waiting would be safe only if every writer
kept its unsynced bytes, and wrote them again. The log does, because its writes are their own syncs. Snapshots and history files do not, so the node exits, and its restart rebuilds them from the log.
