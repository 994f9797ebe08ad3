# Cluster versions and state digests

## The problem

An independent check of `6b81d4e` ran mixed builds. A leader with one changed rule acknowledged an order that
vanished at failover, and nothing noticed. A leader with a new entry type halted both old followers, and the
rollback failed because the entry stayed in the log. This release changes rules and formats itself, so it needed
a way to replay the old log under the old rules.

## Where the version lives

In each state machine, raised by a log entry and stored in the snapshot. A version in `cluster.toml` or in the
build cannot say *from which entry* it holds. One version for the whole cluster, kept by the ledger, would still
need an entry in each shard, and would make a shard's rules depend on the ledger being up.

The first version proposed the entry from the shard's request pipeline. Seals and operator commands take other
paths into the log and could precede it. So `Replica.isLeader` is now false until the group runs at least version
2, which covers every proposer, the ledger's too. It costs at most one health check (50 ms) and one commit, once
in a group's life, and the old rules are needed only for replay.

From 1 to 2 the leader waits for no report. The transport refuses `6b81d4e`, and after a full stop the restart
handshake needs the other replicas anyway. Later versions wait for a fresh report of every member. No version 3
exists, so the simulator invents one that changes no rule, and upgrades and rolls back nodes at random.

Reading the apply path for that found a second way to crash: prefetching decoded the types of entries *ahead* of
the version entry, before the replica could refuse it.

## How digests are compared

None of the rejected options was built.

| Option | Why not |
|---|---|
| The leader logs its digest, and followers compare | A mismatch does not say who is wrong. A faulty leader would stop both correct followers, which is the reported failure again. |
| Hash the snapshot | Replicas take snapshots at different indexes, minutes apart. |
| Acknowledge only after a follower has applied the entry | This is the only option that prevents a wrong acknowledgement. But followers apply in batches of up to 100 ms, and that would be on every order's path. |
| Halt when two peers differ from me | Three different states, as from a rule that depends on the hash seed, would halt all three. |
| **Exchange digests outside the log, and halt on a difference from a digest that a majority shares** | Chosen. |

A report has the sender's latest digest and its latest majority-confirmed one. The receiver keeps a ring buffer of
2,048 digests, and one pending digest for when it is behind. My first design sent only the confirmed *index*. That
is unsound: a faulty peer that has since been rebuilt would outvote the correct replica with which it once differed.

The digest needs each result. Totals alone miss the reported case: an accepted IOC order without a fill and a
rejected one can leave the same book. It stays 0 under version 1, because replicas come to the upgrade from
different snapshots, none of which has a digest.

### Cost

One 64-bit mix for each request, and five for each entry. `ShardBenchmark`, `OPEN`, ns of thread CPU time for each
request, alternating with a build without those two calls, on a machine with a load average near 40:

| Digest | Runs | Median |
|---|---|---|
| With | 683, 670, 676, 882, 550 | 676 |
| Without | 694, 724, 618, 658, 552 | 658 |

The difference is inside the spread, and these runs could not have shown one below about 10%. It was not measured
on a cluster at 3M requests/s. Each replica also sends 10 reports a second to each peer.

## What a diverged replica does

I first meant it to download a peer's snapshot by itself. Three things spoke against that. The installer assumes
that two replicas' files are prefixes of one another. A wrong build would diverge again at once, in a loop. And if
the replica led, its files are the only record of what clients were told. Exiting the process would hide the cause
from `status`. So the replica halts, keeps its files, refuses to serve them to peers or backups, and its node gives
up every leadership, since the cause is the build or the machine.

## What is still open

My first simulation of a diverging replica changed its tick sizes under load, and expected trading to continue.
Instead the ledger's leader stopped with `shard 0 has two histories`: it compares the fill totals of all replicas at
every seal, which is sooner than two rounds of reports. That stop is deliberate, so the test now diverges in one
result and no fill. But the ledger settles the *first* report of an epoch, so a faulty leader's fills can settle
before anyone disagrees. Waiting for equal reports from a majority would close that.

I measured the cost of that wait with a temporary log line in `DeltaCollector.addReport`: the time from every shard's
first report of an epoch to every shard's second. That was `open` at 300,000/s with 12 shards on 8 cores, 60 epochs in each run.

| Run | Median | p90 | Longest |
|---|---|---|---|
| 1 | 72 ms | 84 ms | 112 ms |
| 2 | 79 ms | 94 ms | 103 ms |
| 3 | 77 ms | 93 ms | 105 ms |

An epoch waits for its slowest shard, so the cost is nearly the followers' whole 100 ms, and not half of it. Only the
fetch of the deltas would overlap it. The limit for settlement is 250 ms, of which the epoch takes 100, so **the wait
was not built**. Followers could instead apply as soon as a seal commits. But all shards seal at the same moment, so each
loop would do its followers' accumulated work at once, ten times a second, on the thread that serves its leaders' orders.
That was not measured. Faults are crashes, and a build with other rules is what cluster versions exclude.

## The real upgrade

Four shards on `6b81d4e` took 20,000 requests, with 11,143 fills. After `down`, this release was up in 3.2 and 3.7 s.
Fills and nets were equal, a second replay gave the same 20,000 results, and the audit passed after 20,000 more. A
single upgraded node and the old ones refused each other, and `6b81d4e` refused that node's directory.

The trial found one defect. The likeliest mistake is to run the new `up` while the old nodes still run. It waited
for its whole timeout and advised starting nodes that were running. It now fails at once and names them.
