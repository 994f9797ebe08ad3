# `restore` wrote to the backup

**Found by** an independent test of the operator's tools (a model).

**How it showed.** `restore` from a read-only mount failed with "cannot create directory .../shard-0/files" if the copy of the backup
had dropped its empty directories, as object stores do.

**Cause.** A `LocalDirectory` that was opened for reading still created each subdirectory that it opened, and synced the parent.

**Fix.** It does neither. A file that a snapshot needs is still reported as missing when it is opened.

**Test.** `LocalDirectoryTest.shouldCreateNoSubdirectoryWhenOpenedForReading` failed without the fix. A `restore` from a read-only
bind mount failed before it and passes with it.

**Cost.** None.
