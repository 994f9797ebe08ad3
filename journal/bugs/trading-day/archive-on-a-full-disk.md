# `day archive` ignored `--timeout` on a full disk

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** It warned, and waited for space without a limit.

**Cause.** Like [`backup` earlier](../recovery/concurrent-backups.md), it shared the nodes' unbounded wait. So did `day repair`.

**Fix.** Their file operations wait for at most `--timeout`. After one has timed out, the command's others no longer wait,
because the timeouts of the shards' files would add up. That applies to `backup` too.

**Test.** `SpaceRetryTest.shouldWaitOnlyOnceForAllTasksOfAnExecutor`. The command itself needs a small file system, which
the tests cannot mount, so it was checked once on a `tmpfs`.

**Cost.** After space is freed, the operator runs the command again.
