# Online backup

## Problem

Copies of 65 Raft groups taken at different times cannot be started together. A shard that is behind the
ledger lacks settled fills, and a shard that is ahead has discarded deltas that the ledger still needs.
Both halt by design. A usable cut needs `shard.settled <= ledger.settled <= shard.sealed` on every shard,
and a shard's two numbers are normally only one or two epochs apart.

## Options

Only the last was built.

1. **Pause settlement** while the copies start. It delays every firm, and fails after 10 s.
2. **Stored snapshots plus log tails**, cut at restore. A busy shard compacts its log within seconds, so
   the backup would have to tail 65 logs for as long as it copies files.
3. **A mark in the ledger's log**, as for the close of a day. It is certain, but all 197 replicas would
   take a snapshot at once, and a read-only job would change replicated state.
4. **Ask one replica of each group to keep the first state that has sealed epoch E**, 8 epochs ahead.
   That state knows no settled epoch beyond E - 1, and the ledger normally settles exactly E. The command
   checks the inequality, and tries again further ahead if a request came late or the ledger skipped E.

The kept snapshot holds its files open instead of postponing their deletion, so merges and archiving need
not know of it. Files only grow and have a checksum for each MiB, which made repeated attempts and
incremental backups the same code.

A restore counts as a round of forced recovery: it raises the term and skips order IDs in the same way.

## What the tests found

- Restoring through the ordinary `format` left every replica marked as damaged if replicas had ever been
  moved, because a node added later must not create groups. 7 of 60 simulated runs showed it.
- A backup of a restored test cluster silently replaced the real backup, since no file of the two
  overlapped. Snapshots of another recovery round are now refused.

## Open

- Two restores of one backup skip the same order IDs, and so can both use the same new ones.
- There is no restore to a point between two backups.
