# A data directory of another restore joined the cluster

- **Found by** an independent test of the operator's tools (a model), in two forms.
- **Symptom.** One node started on its disk from before a restore, and its healthy peers exited as superseded. On the disk of an earlier restore of the same backup, three ledger nodes exited
  with `lost committed state`, and `fills` once listed the other restore's fill.
- **Cause.** Only `restore.toml` had the restore ID. A data directory named just its node and cluster, which a restore keeps, while boot numbers and terms start again.
- **Fix.** `RestoreGuard` marks each data directory with the backup and restore IDs, and refuses any other that has data. The marker is a file's name, so it has no content to corrupt.
- **Option that lost.** The IDs in `identity` and the log's owner record. That needs the restore ID in every caller of the storage layer, and the ID is not final when `restore` writes the log.
- **Test.** `RestoreIdentityTest.shouldRefuseTheDataDirectoryOfAnyOtherRestore`.
- **Cost.** None at run time. A cluster that an earlier release restored adopts its unmarked directories, because nothing tells those from older ones.
