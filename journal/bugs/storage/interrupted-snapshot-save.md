# An interrupted save kept the space that a download needed

**Found by.** Reading, while checking how a waiting download measures its space (a model).

**Symptom.** A node crashed while it wrote `snapshot.tmp`. After its restart, its download waited forever, although the snapshot
would have fitted in place of that file. A replica that moved away left the file behind too.

**Cause.** Only the next save replaced the file, and a download starts that save only if the whole state fits beside it.

**Fix.** A start deletes the file.

**Test.** `DownloadSpaceTest.shouldDownloadIntoTheSpaceOfAnInterruptedSave`.

**Wrong guess.** A waiting download was suspected of keeping its first measurement. It does not while it has a leader, which it probes every
10 s: `shouldMeasureAWaitingDownloadAgainOnceTheSnapshotHasShrunk` passed without a change.
