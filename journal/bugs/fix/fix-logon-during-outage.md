# A FIX Logon needs the shard that stores its session

A review of the journal (a model) found that a firm cannot log on, and so cannot trade or cancel on any shard, while that one has
no leader. Three earlier fixes each broke something that worked; [the fourth](#the-fix) is the best candidate of that attempt.

**Cause.** A takeover is a compare-and-set of one checkpoint, and a credential's checkpoints are on one shard, its *state shard*.

## Why every fix has a cost

Today a Logon needs only a gateway and the state shard. A fix lets it succeed with a gateway and everything else. Partition the
cluster into those two sets. Neither can tell the partition from a failure of the other, so both accept a Logon, and neither learns
of the other's takeover, sequence numbers, resets or withdrawn confirmations. A store is therefore either unsafe, or refuses
some Logon that reaches the state shard. That holds wherever the other copies are, the ledger included.

## The first attempt

A prototype, which is not in the repository, kept copies of the session on the next shards. Each copy was a Paxos acceptor
in a checkpoint, so shards needed no change. The checkpoint of an earlier release counted as ballot 0, so a session's first
Logon still needed the state shard.

- **Majority:** two of three copies.
- **Standby:** both of two copies, or either after a timeout of 1 s. A state that is read without the state shard is treated like
  a restored one: numbers jump by 100,000,000, reports get `PossResend`, and no resent cancel executes.
- **Symmetric:** the same treatment whenever either copy is missing.

Each ran with QuickFIX/J 2.3.1 on four shards and four matching nodes: in the simulator with isolated nodes, and once for each case
on a real cluster with paused ones. Node pair A is a majority of the state shard, and pair B of the next two shards.

| Case | Today | Majority | Standby | Symmetric |
|---|---|---|---|---|
| A is down | **No Logon** | Logon and cancel | Logon and cancel | Logon and cancel (simulator only) |
| B is down | Logon and cancel, also without the ledger | **No Logon** | Logon and cancel | Logon and cancel (simulator only) |
| A is down, and then B, with Logons in each outage | Numbers rise | Numbers rise (simulator only) | **`MsgSeqNum too low, expecting 100000009 but received 9`** | Numbers rise after Logouts. With a takeover in the first outage, **100,000,008 follows 201,000,005** (simulator only). |
| B is down, and a gap fill answers a ResendRequest for a confirmed report of the next shard. Then A is down for the next Logon. | The report arrives | No Logon while B is down (simulator only) | **The report never arrives** | **The report never arrives** |
| A is partitioned from B, with a Logon on each side (simulator only) | One is accepted | One is accepted | **Both are** | **Both are** |

Standby and Symmetric pass the expected failure, and are unsafe. Majority passed the existing FIX tests of the simulator, but
not the expected failure, which has two shards. It was not run through a real upgrade, restore or recovery. It triples the saves,
and with two failed nodes it often only moves the outage to other credentials, because shards share nodes. These counts are computed
from `ShardPlacement` for 64 shards and four loops, over all pairs of failed nodes and all state shards:

| Matching nodes | 4 | 5 | 6 | 9 | 12 |
|---|---|---|---|---|---|
| Cases without a Logon today | 192 | 192 | 192 | 192 | 192 |
| Copies on adjacent shards: cases fixed / added | 32 / 32 | 142 / 16 | 48 / 48 | 189 / 3 | 48 / 48 |
| Copies 21 shards apart: cases fixed / added | 64 / 64 | 107 / 51 | 48 / 48 | 63 / 63 | 192 / 0 |

## Options that it did not build

- A majority of the state shard, the next shard and the ledger would survive any one outage, also with two shards. It would refuse a Logon
  that succeeds today only while the ledger and the next shard are both down, so it is the best candidate if that is acceptable.
  The ledger would need a checkpoint table, and `recover` of the ledger would have to invalidate its copies.
- The ledger alone would stop every firm's Logon while it is down.
- A Logon that resets the numbers and names its report start needs no state. But it cannot fence an earlier connection. And if it
  ends before its first save, the next Logon continues the new numbers against the old state.

## The fix

A session has three copies: on the state shard (now its *home* shard), on a second shard, and in the ledger. Any two decide (`ReplicatedCheckpoint`). Each is a Paxos acceptor in an ordinary checkpoint.
The ledger's nodes are other processes than the shards', so failures of matching nodes alone refuse no Logon that succeeded before.

- The ledger gets one read for each Logon and one write for each session. It gets the saves only while a shard has been silent for 300 ms.
- A recovery of the ledger keeps the history, but may lose swaps. It therefore deletes the ledger's copies, and a missing copy has no vote until a Logon has succeeded without it.
- The second shard is 11 after the home shard. Of the 192 pairs of nodes and home shards that stopped a Logon, these still do, computed as above:

| Matching nodes | 4 | 5 | 6 | 9 | 12 |
|---|---|---|---|---|---|
| The adjacent shard | 160 | 16 | 144 | 3 | 144 |
| 11 shards apart, the best sum over these node counts and 1, 2, 4 and 8 loops | 64 | 81 | 48 | 0 | 0 |

**Wrong guesses.** One compare-and-set on each copy seemed enough for a takeover. But one that succeeds on a single copy outranks a save that the owner has committed on the other two, so there is a phase of promises first.
An empty ledger seemed free to vote until the home copy had a ballot. The random test found, at its seed 3198, a write that only the second shard and the ledger had, before a recovery. The first promise of the home copy now ends that exception.

**Tests.** `ReplicatedCheckpointTest` checks that no acknowledged write is lost or forked under lost and late messages, outages, wrong clocks and recoveries; 200,000 seeds passed once.
`FixShardOutageTest.shouldLogOnWithoutShardThatStoresSession` and `shouldGetEachFillOnceAcrossLogonsInOutagesOfEitherShard` run the cluster. `FixStatePartitionTest` has the first table's last four cases.

**Cost.** Each save is an entry on two shards, and a Logon has three round trips in place of two. A Logon that reaches only the home shard, without the second shard and the ledger, is now refused.
The ledger holds up to 64 MiB more. A credential can write 1 MiB/s to its log from each gateway loop.

**Open.** A session's first Logon needs the home shard. Take a session that release 0.4.0 has stored there, and one that never existed: the other two copies are empty in both, and an engine that resets its numbers sends the same Logon.
The first must get its missed fills, and the second must get no earlier ones. A cluster that never ran 0.4.0 could tell them apart, but not after a recovery of the ledger; that was not built (`shouldLogOnFirstTimeWithoutHomeShard`).
