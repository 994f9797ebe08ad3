# A follower that saved space could not return once it needed a snapshot

**Found by.** An independent test of the fixes to replication (a model).

**Symptom.** A follower with less than a quarter of its reserve took no entries, and the leader compacted its log past it.
When the other follower crashed, cancels got `disk_full` and settlement stopped, although the snapshot would have fitted.

**Cause.** `SnapshotScheduler` ended every download on such a disk, whatever [the leader reported](space-saving-by-the-leaders-view.md).

**Fix.** Downloads follow the same rule as entries. One whose missing extents exceed the free space waits, because a disk
without any space would also stop the node's other groups.

**Tests.** `DiskHealthTest.shouldDownloadASnapshotOnAFollowerThatLacksSpaceOnceTheLeaderNeedsIt` and
`shouldNotStartADownloadThatWouldFillTheDisk`.

**Cost.** A download may use the last quarter of the reserve. [Concurrent ones](concurrent-downloads.md) share it.
