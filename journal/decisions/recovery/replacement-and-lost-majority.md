# Replacing a node, and recovering from a lost majority

## Replacement

The recovery protocol assumes one live process for each replica. Two of them supersede each other's
boot in turn, and each may be trusted while it lacks what the other acknowledged. Editing an address
was therefore unsafe: the old process can still dial its peers.

| Option | Why not |
|---|---|
| A Raft membership change to a new node ID | 64 changes for one node, and the recovery argument covers only fixed membership. |
| Check the dialer's source address | Fails behind proxies and on one machine. |
| **An incarnation number in `cluster.toml`, compared on every connection** | Chosen. |

Both ends must have equal numbers. Admitting any higher number would spare the announcement, but a
peer would forget it at its next restart and readmit the old process. With equality, a peer that has
admitted the new process has the number on disk.

## Lost majority

The first version of the Raft core could mark a damaged replica as trusted. Two empty replicas so
marked could elect one of themselves. Now the empty ones only skip their handshake, and the operator's
command makes the best replica the leader, a million terms ahead.

The check against the ledger needs the survivor's state after its whole log, but a restarted replica
has applied only its snapshot. Scanning the log for seals gives the epoch and not the fills, and a
deposed leader can have sealed the same epoch with other fills. So the survivor applies its log in a
dry run, on a state machine that serves nobody and is then discarded.

`LostMajorityTest` corrected two assumptions:

- I expected the first cut to seal the missed epochs before any order arrived. One seed put a new order
  into an epoch that a client had been told was sealed. The forced leader now seals the whole window.
- I expected that skipping sequences after the survivor's log ruled out all reuse. A deposed leader's
  uncommitted tail comes before the gap, and cannot be told from a committed one. Cutting the log at
  the last settled seal would discard acknowledged orders in every ordinary recovery. I first kept the
  tail and narrowed the test, which was wrong; see below.

Outcomes of 100 seeds each, none of which changed a settled net:

| Scenario | Refused | Lost nothing | Lost unsettled reports |
|---|---|---|---|
| Shard, survivor cut off for up to 2 s | 8 | 85 | 7 |
| Ledger, survivors cut off for up to 2 s | 5 | 95 | 0 |
| Shard, survivor 3 s behind, ledger unreachable | 0 | 0 | 100 |
| Shard, survivor dead for 2 s; in some topologies another shard holds up settlement | 75 | 0 | 25 |

The last row is why `recover` makes the ledger's leader resign: it holds deltas of the lost replicas
in memory, and would settle them as soon as the other shard returns.

## The uncommitted tail

The test again requires that a live client received every report of the final history, and now also
that no order ID occurs twice. The table above predates this change.

| Option | Result |
|---|---|
| Keep the tail | Reuses order IDs; now the mutant `recovery-reuses-sequences`. |
| Propose the tail again after the gap | Built. Four scenarios failed: its reports land in epochs that clients were told are sealed. |
| Refuse if a settled fill lies beyond the known commit index | Not built: a follower's stored commit index trails its log, so this would end clusters that can recover. |
| **Cut after the known commit index or the last settled fill** | Chosen, with the term check below. |

A restarted survivor knew only its snapshot to be committed. Each replica now adds its commit index to
the next WAL submission, at most once in 10 ms, which causes no additional sync.

## Equal fills from another log

Gateways resend unanswered batches to a new leader. A deposed leader's tail therefore often holds the
same requests as its successor's log, in another order, and can yield the same count and digest of
fills. `recover` then kept that tail as committed, with other order IDs than the clients had seen.

| Option | Cost |
|---|---|
| Add order IDs to the digest | The ledger could no longer check the digest against its rows. |
| A second running hash, over every event | About 25 bytes hashed per request and replica. |
| **The Raft term of the last fill** | One store per fill, and a byte per shard and epoch. |

The term is a proof and not a checksum: both entries come from one leader's log, which has only one
entry that makes that fill number. The price is a refusal when the tail happens to be in the same order.

I could not script the case in the simulator. The deposed leader must have sealed at least as far as
its successor, which takes a clock jump, and my attempt to equalize both with a full window made the
successor refuse the orders: that test passed without the fix, so I dropped it for a unit test.

## What the models found

Fencing by incarnation held as built, and each of its five guards is needed. Writing down the model of
`recover` showed two faults, and Spin confirms each when its fix is removed.

**A second recovery could repeat the first.** The forced term and the sequence gap were both relative to
the survivor. If the forced leader traded with one follower and both were lost again, the third replica
got the same term and gave out the same order IDs. That also broke the proof by the last fill's term.

| Option | Verdict |
|---|---|
| Derive the gap from the ledger's term, which every plan raises | Unbounded, whereas order IDs have space for about 100 gaps |
| Commit nothing until all replicas have the gap entry | A second commit rule in Raft |
| **All replicas store the round as their term first; the log gets one gap for each round** | Chosen |

An interrupted `recover` uses up a round.

**The survivor could change after the plan.** The last step compared only its term, which an emptied
replica learns again from any handshake. It now compares the end of the log.

## Not built

A refusal ends the cluster unless a later disk turns up. The ledger could be rebuilt from the shards'
histories, and a shard that lacks only epochs without fills could seal through them.
