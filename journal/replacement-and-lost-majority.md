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
  the last settled seal would discard acknowledged orders in every ordinary recovery. I kept the tail,
  and the command states the risk. The test checks for reuse only after the gap.

Outcomes of 100 seeds each, none of which changed a settled net:

| Scenario | Refused | Lost nothing | Lost unsettled reports |
|---|---|---|---|
| Shard, survivor cut off for up to 2 s | 8 | 85 | 7 |
| Ledger, survivors cut off for up to 2 s | 5 | 95 | 0 |
| Shard, survivor 3 s behind, ledger unreachable | 0 | 0 | 100 |
| Shard, survivor dead for 2 s; in some topologies another shard holds up settlement | 75 | 0 | 25 |

The last row is why `recover` makes the ledger's leader resign: it holds deltas of the lost replicas
in memory, and would settle them as soon as the other shard returns.

## Not built

A refusal ends the cluster unless a later disk turns up. The ledger could be rebuilt from the shards'
histories, and a shard that lacks only epochs without fills could seal through them.
