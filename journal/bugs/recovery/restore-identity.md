# Two restores were indistinguishable

**Found.** By an independent test of backup and recovery (a model). A node of an earlier restore joined a later
one and revived abandoned fills. Machines with different backups stopped each other, and order IDs and ExecIDs
recurred.

**Cause.** Incarnations, terms and skipped sequences were functions of the backup alone, because machines
restore without contact.

**Fix.** The first ledger node's machine draws a restore ID, and gives it to one directory of each node with the
same backup. Every connection compares it. The first log entry with a time after a restore skips to a sequence
that rises with that time. The gap lies between two event blocks, so their format is unchanged.

**Tests.** `RestoreIdentityTest`, `ShardHistoryTest` and `OutputFormatTest`.

**Cost.** The first ledger node must run once before other machines take part. A restored shard's snapshot lists
the gap. From about 2028 a restore gives order IDs above 2^53, which the command line's JSON prints as strings.

**Rejected.** An option that passes the ID to each machine changes the procedure. A random number of fixed gaps
makes a collision only improbable, since 48 bits hold 4,096 of them.
