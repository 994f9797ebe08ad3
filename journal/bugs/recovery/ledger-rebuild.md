# `recover` refused a ledger that lacked fills

## Problem

Shards discard a delta once it has settled. If the two surviving ledger nodes were behind by one epoch with fills, the only remedy was
a restore, which loses acknowledged orders although no shard has lost anything. The fills were still in every history. Two
things were not: the Raft term in each fill range, which the epoch's hash covers, and the closes of archived days.

## Options

| Option | Result |
|---|---|
| Shards keep deltas until all five nodes have them | Unbounded while a node is down; with a bound, the refusal remains. |
| A hash without terms | Archives and the audit would need both rules, by epoch. |
| Shards keep the terms | One element for each leader change that is followed by a fill, dropped at the archiving. Chosen. |
| All missed epochs in the request that forces the leader | At most one frame of 8 MiB, and all of it in one log. |
| The ledger waits in a replicated state, and the operator appends batches | Any size, and resumable. Chosen. |

While it waits, the ledger sends no cut, confirms no read and takes no command: a day close at an old epoch would name an epoch
that shards have sealed. Each batch names the end of the log, so a delayed or repeated one does nothing. The operator
checks the settled epoch before each day command, because a command is the one entry whose position the ledger cannot verify.
Missed epochs without fills take the same path, which replaced the ledger's own code for them.

The cost is that an interrupted `recover` of the ledger must be run again before settlement resumes.

On real processes (4 shards, 8 shared CPUs), `recover` took at most 10 s for about 890,000 missed fills and a day close. The output of `nets` was the same, and the audit passed.

## What no rule can rebuild

The fills of an archived day are deleted from the cluster, and earlier releases stored no terms. `recover` refuses then.
