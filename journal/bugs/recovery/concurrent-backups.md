# Backups blocked each other, and waited forever on a full disk

**Found.** By an independent test of backup and recovery (a model). Two simultaneous backups stalled for about a
minute, and both could fail. `backup` and `restore` never gave up on a full disk.

**Cause.** A replica kept one snapshot, and each poll evicted the other command's. The commands shared the
nodes' unbounded wait for space.

**Fix.** A replica keeps up to four snapshots, each with its own lease. The commands' file operations wait for
at most `--timeout`.

**Tests.** `ConcurrentBackupTest` and `SpaceRetryTest`.

**Cost.** A replica can hold four snapshots in memory instead of one.
