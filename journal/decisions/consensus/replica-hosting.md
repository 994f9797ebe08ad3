# Hosting Raft groups: log in memory, snapshots by file suffix

## Problem

A matching node runs 64 replicas on a few event loops and one write-ahead log. Each replica also
owns history that grows by gigabytes in a burst. A follower that was away for longer than the log
reaches back needs a snapshot, and "history travels with the snapshot" would mean copying all of it
after every restart of more than a few seconds.

The choices below were made by reasoning before the system ran. Their measured effects are in the
entries on performance and recovery.

## Snapshot transfer

| Option | Cost for a follower that is 10 s behind | Verdict |
|---|---|---|
| The leader pushes state and all history | The whole history; the leader pins its files meanwhile | Rejected |
| Keep the log on disk until every follower has it | Nothing to copy, but a dead follower pins the shared log | Rejected |
| Make history files a pure function of the log, and pull missing suffixes | Live state plus 10 s of history | Chosen |

The rule that makes it work: two replicas' files of one name are prefixes of one another. It costs
the state machines some discipline, because blocks must be cut by size and never by time or at a
snapshot. It pays three more times:

- A download can switch to another peer or a newer snapshot and keep what it has, so the source
  pins nothing.
- Repairing a corrupt file is the same download with that file counted as empty.
- Replicas can be compared byte for byte.

My first idea for corruption was to wipe the replica and let it recover as an empty disk. That turns
one flipped bit in cold history into the loss of a whole copy, and two such bits on different
replicas into a lost majority. Instead only the state machine stops. Raft keeps voting and storing
entries, and the corrupt file is replaced only after its replacement is complete.

That raised a deadlock: the replica under repair may hold the only log that can win an election,
while its peers cannot produce a snapshot new enough until a leader commits. So an unhealthy replica
may campaign once the group has been leaderless for an election timeout, and hands over as soon as
a follower is electable.

## Where entries live

Entries since the previous snapshot stay in memory, and the write-ahead log is read only at start.
The alternative, an index into the shared log with reads for lagging followers, adds a cold-read
path to Raft. With suffix downloads it would save little.

## Trusting a restarted disk

`trustRestartedDisk` gives ordinary Raft's availability: one replica dead and another restarted
still form a group. It is off by default, because a node cannot tell a restart from a restore of a
backup, and with the switch on such a restore can elect a leader that lacks acknowledged orders.
