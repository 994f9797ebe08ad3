# A restored host passed as current

- **Found by** an independent test of storage (a model), in four forms.
- **Symptom.** After a `tar` restore of one host, 0 of 20 acknowledged orders survived, with no error. A disk that was mounted over `/dev/shm` did the same, and so did a
  node that had once run with another runtime directory. The record of a cluster with a non-ASCII path stopped other clusters' starts in the C locale. Two restores of one backup shared their records.
- **Cause.** The [sync record](../../decisions/consensus/resumed-boots.md) was a file. File tools copy files, mounts hide them, and its path depended on the user and the environment.
- **Fix.** The record is a System V shared memory segment, keyed by the cluster, the restore and the node. A second segment, which every user can write, holds the ID of the machine's
  last start of that node, so a start by anyone ends all other records. Any failure gives a transient record, and so a suspect replica. A restored node opens its data only once its restore ID is final.
- **Options that lost.** One segment with mode 666 would let any local user lower the batch number. One with mode 600 cannot be ended by another user's start. The kernel's boot ID in the
  file misses a restore without a reboot.
- **Wrong guesses.** The first sweep for the segments of deleted clusters attached every segment, which a starting node would have taken for a second process; it now reads only the public ones.
  The system test failed in 3 of 4 runs because it read the status before the replica's first tick, when every replica reports a handshake.
- **Tests.** `SyncRecordTest` on real processes, and `SyncRecordSegmentsTest`. The simulator's record already had these semantics.
- **Cost.** Two of the machine's 4,096 segments for each node. `RemoveIPC` of systemd-logind deletes an ordinary user's segments at the logout, as it did the files; the next start is then suspect. The order path is unchanged.
- **Limit.** Another IPC namespace counts as another machine.
