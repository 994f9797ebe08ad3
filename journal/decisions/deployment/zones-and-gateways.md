# The zone rule, and gateways that join and leave

## Problem

A node had one label, compared whole. `deploy` wrote `east/r1` for ledger nodes, so nothing but `deploy` knew that two of them shared a zone, and
`add-node --zone east/r2` made a fourth zone, into which `rebalance` could put a shard's second replica of `east`. Nothing checked the gateways'
zones. A new gateway needed a restart of every node, and a new credential file for every client. All of this is from reading the code.

## The rule

`ZoneRule` is the only implementation: without any one zone, every group keeps a majority and a gateway remains.

| Option | Outcome |
|---|---|
| Check it whenever `cluster.toml` is parsed | Rejected: existing files with two zones would no longer open. |
| Refuse every revision that violates it | Rejected: a cluster that violates it could never be repaired by single steps. |
| Refuse a change that takes a group, or the gateways, out of it | Chosen. |
| Split old labels at `/` | Rejected: `/` is legal in a zone's name. Revisions carry labels, so an operator edits them once. |

A violation is no entry of `problems`, and neither is a slow node: scripts wait for an empty list before each restart, and a node stays slow for up to 320 s.

A local cluster has one zone for each matching node. Three zones for every size were the first plan, but four or five nodes cannot share
shards evenly over three zones, and with six, most `move` commands that worked before would be refused.

## Moves

`rebalance` after three added nodes moves all three replicas of a shard in one revision, and Raft promotes whichever learner is ready and demotes any
surplus voter. From A1 B1 C1 it could reach A1 A2 C1, and stay there for the whole download of B2. The first design missed this, because both ends of
the revision keep the rule. `MoveSequencer` now gives each such move a revision. Pairing the voters inside Raft would have needed the labels there.

One window remained in release 0.4.0. A move within a zone passes through four voters, two of them in that zone, and the alternative, two voters, needs both other zones.
No order of single changes with plain majorities avoids it.

| Option | Outcome |
|---|---|
| Refuse such moves | Rejected: it would forbid every move in a cluster of three zones. |
| A handover before the promotion | Not built: it only shortens the window, by about three syncs. |
| Joint consensus with two lists in the membership | Not built: a new format, and so a cluster version to wait for. |
| **The same quorums, derived from the membership as it is** | Chosen. |

Between A B C and A B D, the joint quorums are any three of the four, and A B. The promoted voter is last in the list and the target names the others, so
`Membership.getRetainedIds` needs no new field and no zone label. Every plain quorum is still one, so a replica of either rule is safe beside the other.
I had assumed that the arguments about old disks rest on plain majorities. They only use that quorums overlap, and three voters already overlap in one replica.

The rule has one new obligation: neither A nor B may be demoted next, or C D could elect a leader without an entry that A B committed. Spin finds that loss without
the guard. A changed target therefore first takes a step that returns to plain majorities, and a leader finishes the exchange before that if it can.

## Clients

| Option | Outcome |
|---|---|
| Every session adopts the announced list | Rejected: a firm's chosen subset, a proxy's address, and the FIX and HTTP servers' own gateway would all be overridden. |
| Sessions apply only the changes that they see | A file that names a removed gateway would never learn of its successor. |
| The same, but a list with an unknown address is completed | Chosen. |

An added gateway takes a random index in each session's list. Index 0 makes it the preferred one, and the existing probe moves the session there once it accepts
logons, so it gets an equal share without new balancing code.

`remove-node` stops a gateway before it publishes the revision. In the other order, the matching nodes close its links while it still has requests in flight.
