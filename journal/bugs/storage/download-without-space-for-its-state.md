# The state of a downloaded snapshot filled the disk

**Found by.** An independent test of the core (a model).

**Symptom.** A follower with 20 MiB free wrote an 80 MB `snapshot.tmp` until its disk was full, which stopped cancels and
settlement on another shard that needed it.

**Cause.** [The check of the free space](download-on-a-full-follower.md) counted only extents, and the step that found the last
extent also saved the snapshot.

**Fix.** The check counts the state and the growth of the files. Saving is a step of its own, which waits until the state
fits, also above the reserve.

**Test.** `DownloadSpaceTest.shouldNotWriteAStateThatExceedsTheFreeSpace`.

**Cost.** A waiting download keeps the state in memory.
