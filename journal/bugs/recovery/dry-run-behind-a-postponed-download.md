# `recover` timed out on a survivor that saved space

**Found by** an independent test of the operator's tools (a model), as a lead.

**Symptom.** `shard 0 did not complete step DRY_RUN`, for as long as the survivor's disk was below a quarter of the reserve.

**Cause.** The replica had stopped its state machine for a download, which it then postponed for lack of space. It returned to its own files only
after every peer had failed an attempt, and it made none.

**Fix.** It also returns to them if the download is postponed and the group has no leader.

**Test.** `IdleRecoveryTest.shouldRecoverFromASurvivorThatHasPostponedADownloadToSaveSpace`.

**Cost.** A postponed download starts again after an election that takes over two election timeouts.
