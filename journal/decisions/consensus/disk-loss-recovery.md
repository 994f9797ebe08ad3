# Recovery from an empty or old disk

## Problem

Raft assumes that a disk never forgets. A replica that returns empty, or restored from a backup, can
vote twice in a term, acknowledge a deposed leader, and elect a leader that lacks committed entries.
The starting design was "a trusted majority, or everyone", with random boot IDs, a handshake, and
crash vectors on votes and acknowledgements. `docs/contributors/consensus.md` has the protocol as built. The
changes below came from working through its safety argument, not from a model checker. Spin checked
the result later; see `model-checking.md`.

## Holes in the starting design

**Random boot IDs have no order.** A delayed handshake from a dead boot makes a peer reinstate it and
accept its delayed acknowledgements.

- A set of retired IDs fails when the peer first hears of the dead boot after the live one: it then
  retires the live one for good.
- Ordered incarnation numbers need a quorum round of their own, since the disk cannot keep them.
- Chosen: a live boot that hears another ID used for itself declares that it supersedes that ID. The
  statement stays true however late it arrives. It costs one more round trip per start.

**Handshake answers need crash vectors too.** Of five replicas, Q, C and D elect a leader in term 2,
unknown to A and B. Q and C roll back. Q collects answers from A, B and C, all in term 1. C heals, D
rolls back, and D answers with term 1 as well. No more than two were ever damaged at once, yet Q has
heard from everyone and can commit in term 1 with A and B. Requiring that all answers name one
another's boots forces C to answer again, with term 2.

**A committed index is not a matched index.** The usual shortcut answers an append below the commit
index with that commit index. Here a follower may fetch its snapshot from any replica, so its commit
index can stem from a later term than its leader's, and the stale leader would commit its own
divergent entries. Followers therefore acknowledge only what they have matched by term.

## Parts that turned out to be unnecessary

- *Crash vectors on acknowledgements.* A replica that forgets an acknowledgement does not vote as
  trusted until it has copied a leader's log, uncommitted tail included. Appends and
  acknowledgements carry just the two boot IDs.
- *A new entry to regain trust.* The leader's last index at any time after the new boot started
  covers all that earlier boots acknowledged. Its commit index would not.
- *A stored vote.* A replica never votes in the term in which it starts, so the term is enough.

## Evidence

100,000 seeds of `RandomizedGroupTest` pass for each of 3 and 5 replicas (40 s in all, on a shared
32-core machine). To see whether the tests can fail, 16 guards were removed one at a time:

| Guard removed | Found by 2,000 seeds | Scenarios that fail |
|---|---|---|
| Follower acknowledges only after its sync | yes | 2 |
| Leader counts itself only after its sync | yes | 1 |
| Messages wait for the term's sync | no | 1 |
| Only the leader's own term commits by counting | no | 1 |
| A sync of replaced entries does not cover their replacement | no | 1 |
| Reads wait for the term's first commit | yes | 1 |
| Reads need a new heartbeat round | yes | 1 |
| Stored entries must continue the snapshot | no | 1 |
| Handshake needs a quorum | no | 4 |
| Suspect votes do not form a majority | yes | 3 |
| No vote in the restored term | no | 1, at first 0 |
| Crash vectors must agree | no | 2 |
| A new boot must supersede the known one | yes | 1 |
| Leader forgets the old boot's match index | yes | 3 |
| Catch-up includes the uncommitted tail | yes | 1, at first 0 |
| Messages for an earlier boot are dropped | no | 1, at first 0 |

Random schedules found only 7 of the 16. The others need four or five particular events in a row, so
passing seeds say little about them, and each has a scripted scenario instead. One scenario passed
for the wrong reason: its vote request was addressed to the dead boot, and never reached the guard
that it was meant to test.
