# A dead boot without a reservation superseded the only process

**Fixed.** Found by simulation seed 43003289.

**Symptom.** A matching node exited with `another process runs as node 1`, although it had no second process.

**Cause.** The node restarted with a trusted disk, so it announced boot number 3 without a reservation. It reached only two former members,
learned that the shard had moved, and deleted its replica. When the shard moved back, the new replica took its boot vector from the peer's message alone,
which named number 2. It drew number 3 again, with a lower nonce, and a quorum reserved that ID. A former member then rejoined, and spread the higher ID of the dead boot.

**Fix.** `ReplicaProvisioner` merges the tombstone's boot vector into that of the new replica, whose ID therefore exceeds all earlier ones of this disk.
That is the vector of a replica that restarts from its tombstone and receives the message, and `RandomizedGroupRun` already restarts replicas that way. No Raft rule and no format changes.

**Test.** `RejoinedReplicaTest`, which fails with the same exception without the fix.

**Wrong guess.** The message suggested [the exit of two processes](both-processes-exit.md), but the seed injects no duplicate.

**A lost disk.** If the disk is wiped or replaced by an old copy after such an announcement, and the next reservation reaches no peer that knows it, nothing
orders the two IDs, and the process exited when such a peer returned. Now [only a live process causes an exit](both-processes-exit.md), and the replica repeats its handshake.
`DuplicateProcessTest.shouldKeepASingleProcessWhoseDiskWasWipedAfterATrustedStart` shows it.
