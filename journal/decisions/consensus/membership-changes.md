# Membership changes that survive old disks

## Problem

Replicas were fixed in `cluster.toml`, so a cluster could neither grow nor give up a machine. The
textbook change does not fit here: every start is treated as a possible restore of a backup, and the
handshake that makes this safe counts quorums of a fixed member list. An old disk has an old list.

## Where the membership lives

| Option | Verdict |
|---|---|
| Entries in the log, as in the Raft thesis | Rejected by reasoning. Truncation must roll it back, snapshots must carry it, the write-ahead log stores no entry type, and a restarted replica needs it before it may accept any entry. |
| Decided by the ledger | Rejected by reasoning. Shard elections would depend on a central group. |
| In the hard state, ordered by (term, version), adopted from any message | Chosen |

The third is the logless scheme that MongoDB uses, from memory. It fits because the handshake already
restores one forgotten value, the term, by quorum intersection; the membership becomes a second. A new
leader restates it only when it has a change to make, so a failover costs no extra sync.

## What the checks found

- **Two voters.** Spin's first counterexample demoted one of three voters while the third lacked an
  entry; the leader then returned with an old disk, and a unanimous election of two lost the entry. A
  demotion now needs the entries on a majority of the remaining voters. Its second showed that the same
  pair can repeat a term. I did not fix that: one disk is no minority of two, the commands never shrink a
  group of three, and the docs state the limit.
- **Four voters.** "At most a minority is damaged" allowed two empty disks of four, which can be both
  holders of an entry from the time of three. A changing group now halts at two. Found by reading.
- **A learner that rejoins** could be promoted on a delayed heartbeat response, and then delete its data
  on a delayed membership. Promotion now needs its acknowledgement of the current membership. Found while
  writing the model.
- **Wrong guess:** I expected Spin to lose an entry if a voter is deleted without first becoming a
  learner. With two terms and one old disk it does not (352,780 states). The step stays, because a later
  leader can undo the removal, and the group would then have a voter without data.
- Two larger searches (three terms with an old disk; four memberships with two) had not finished after 13
  minutes on a busy machine. They had found nothing, and are not in `cases.txt`.

`fault-test` on five matching nodes passed 24 faults, six of them moves, which overlapped old and empty disks
and a kill of all nodes. Under 10,000 requests/s, on 7 cores with a load average above 100, `rebalance` moved 48
replicas in 21 s and `remove-node` 48 in 14 s; the load and the audit verified. The run had 2,614 refused or
unknown attempts. I could not tell whether the moves or the starved machine caused them.

The simulation passed 1,499 of seeds 1000 to 2499, with about 24 replica moves requested for each seed. In seed
2244 a new client's first order after healing was not accepted. It looks like the refusal of an archived trading
day, but I did not confirm that.

## Who drives a move

A command that walks each shard through its steps must store its progress and dies with the operator's
terminal. Instead the command publishes a revision of `cluster.toml`, the target travels inside the
membership, and any leader continues. A node creates a replica when a message names it as a member. That
also covers a wiped node that is still a voter of a shard which its file has moved away.

## Stopping a gateway

My first drain stopped reading, answered what it had read, and closed. Requests in the socket were then
of unknown outcome. A test at 2,000 requests/s counted 17 failed attempts, on a machine busy enough to
have caused some itself. The gateway now announces its stop and keeps serving, and the client stops sending,
awaits its results and leaves. In virtual time, a client that never retries then sees no failure while
every node restarts.
