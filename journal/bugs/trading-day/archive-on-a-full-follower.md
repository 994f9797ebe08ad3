# `day archive` freed nothing on a follower that saved space

**Found by.** An independent test of the core (a model).

**Symptom.** A node below a quarter of its reserve kept an archived day, and so stayed out of its groups.

**Cause.** It dropped the entries that archive the day, and ended every download, also one that would shrink its directory.

**Fix.** `SpaceReclaimer` compares the leader's manifest with the local files, and allows a download that frees more than it
needs. A download that fits only without the obsolete files deletes those first. It does so only if its index is beyond the
local log, so that a majority holds the data without this replica. After a crash at that point, the replica repairs itself.

**Tests.** `DownloadSpaceTest.shouldDownloadASnapshotThatFreesSpace` and `shouldKeepSavingSpaceIfASnapshotNeedsMoreThanItFrees`.

**Cost.** While a follower saves space, its leader reads its snapshot about every 10 s, and first replaces a stale one.
In one of two runs with a state of 70 to 80 MB and a 1 GiB heap, the leader exited; its log was not captured. Lack of heap is
the suspected cause, so an upload now serves the state without copying it. The one run after that change had no exit.
