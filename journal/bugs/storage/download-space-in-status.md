# `status` did not name the disk space that a download lacked

**Found by** an independent tester's reading of the code (a model).

**Symptom.** A node above its disk reserve stayed `recovering`, with replicas that "have not caught up" and no cause.

**Cause.** [A download waits until it fits](download-without-space-for-its-state.md), but only the reserve was reported.

**Fix.** A node's status has a trailing flag for an idle download that exceeds the free space, and `status` adds that to the node's problem.
Reporting `SPACE_LOW` for the replica would have named the reserve, and claimed that orders are refused as `disk_full`.

**Test.** `DownloadSpaceTest.shouldReportADownloadThatExceedsTheFreeSpaceAboveTheReserve` and
`ClusterStatusTest.shouldNameDiskSpaceIfADownloadDoesNotFit`.

**Cost.** Up to 4 bytes in the status of such a node.
