# Closing the venue and changing the history after a restore

## Problem

An independent check of `6b81d4e` found two wrong answers after `restore` and `recover`.

- Old cursors were accepted. Fill numbers recur with other content. One client waited 92 s, until the
  restored cluster had opened the epoch of its last fill, and then silently missed 404 nets.
- A revoked credential worked again. Blocks and halts can be lost in the same way.

The manual told firms to discard their cursors and the operator to revoke again, but nothing told a firm
that a restore had happened, and the venue traded before the operator could act. `CursorValidator` only
catches a cursor in the future, and the gap of 2^36 sequences puts every old cursor in the past.

## Design

The ledger stores one record, `ClientAccess`: a revision, a closed flag and a history ID. Gateways read it
in the same linearizable read as the credentials, so they cannot have one without the other. It is checked
at logon and subscription only. No request on the binary or FIX order path reads it; an HTTP request reads
it where it already read the ready flag. Nothing here was benchmarked.

## Options for recognizing an old cursor

None of the rejected ones was built; each fell to a counterexample.

| Option | Why not |
|---|---|
| Refuse report sequences in or before the gap | A new reader passes through those too, and a nets cursor has only an epoch. |
| Accept a cursor that precedes the point of divergence | Its owner may have acknowledged orders after that point, and must be told all the same. |
| A counter of restores | Two restores of one backup count alike. |
| A random ID drawn by `restore` | Each machine restores by itself, and must write the same log entries. |
| The ledger's hash at the cursor's epoch | It covers neither unsettled fills nor order events. |
| **A random ID drawn by `reopen`** | Chosen. The venue is closed until then, so no client can miss it. |

The two defects thus solve each other: the confirmation is the one moment at which a single process can
draw a number for the whole cluster.

## When the history changes

The recovery of the ledger changes no report or net, so cursors should survive it. My first plan was a flag
in the closure that says whether a shard was affected. But a later recovery of the ledger can lose that
entry, and would bring the old ID back. `reopen` therefore derives the answer from the shards: each restore
or recovery raises a shard's Raft term to the next million, and the ledger stores the sum of those rounds.
Another sum means another history. The cost is one needless change for a cluster that `6b81d4e` restored,
at its first recovery of the ledger.

## Races

- **A gateway that cannot reach the ledger** misses the closure, and would forward a blocked firm's orders to
  the recovered shard. Making `recover` wait for every gateway fails, because a dead gateway looks the same.
  A leader's notice already carries its term, so a gateway that sees a new round serves nobody until a
  read of the ledger that began afterwards.
- **A forced ledger leader** commits its own empty entry before the closure, and could confirm a read
  between the two. It confirms none until the closure has applied.
- **Delayed duplicates** of a closure or reopening are compared with the revision. A forced closure takes
  its revision from the round, because the lost replicas may have used the next ones.

## A wrong guess

`reopen` at first failed if any shard lacked a leader in one round of status requests. Seed 2 of
`LostMajorityTest` failed on that, just after a round in which every shard had one. It now waits.

## Costs

- Recovering one shard closes all of them. Settlement stops without that shard anyway.
- A client of schema version 0 cannot name a history, so it cannot resume once the history has changed.
  Accepting it would be the original defect.
- FIX stores its position in the cluster, where a restore rolls it back. A session that began after the
  backup was at first recognized only if it continued its sequence numbers. An engine with `ResetOnLogon` was
  accepted as new, so its firm kept fills and orders that no longer existed. Now every session without a stored
  state must choose its start once the history has changed, which costs a really new one a Logon with `7003`.
  A News message or a single refusal would spare it that, but an engine passes both without anyone noticing.

## Tests

`LostMajorityTest` used to let its clients continue through a recovery, and checked that no new report hid
behind their cursors. They are now refused, read everything again, and require every report at or before
the old cursor, and every net, to be one that they had. Each random run that restores a backup also checks
the closure on every gateway and the refusal of a cursor from the lost cluster.
