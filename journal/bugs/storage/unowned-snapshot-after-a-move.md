# A replica that moved away left `snapshot.unowned` behind

A lead of an independent test (a model). `drain` and `remove-node` deleted every file of a replica but that one.

**Cause.** `SnapshotStore.deleteSnapshot` knew only the name `snapshot`.

**Fix.** It deletes both. The quarantined snapshot is of no use without the retained files, which are deleted with it.

**Test.** `SnapshotStoreTest.shouldDeleteAQuarantinedSnapshotWithItsSuccessor`.
