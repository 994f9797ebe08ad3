# Partitions that leave a connected majority

## The problem

An independent check of 6b81d4e found faults that lost nothing, but stopped trading for as long as they lasted:

- A shard leader that its followers reached, and no gateway did, stayed leader.
- A gateway that reached no shard kept answering heartbeats, so its clients stayed. It also took new logons.
- After a gateway restarted, no client returned to it.
- During a shard outage the ledger changed leader every 3 s. Its leader could not tell "I am cut off" from "the
  shard is down", so it passed the leadership round the ring.

The check also suspected a leader whose heartbeats pass while its entries do not. They use different connections.
The simulator could only block whole hosts, so `SimulatedNetwork.blockService` was added, and the suspicion held.
All 15 cases of `PartitionTest` fail on 6b81d4e.

The first, second and fourth have one cause. A node that judges alone cannot know whether another node would do better.
So each fix compares a node with its peers.

## Leaders

| Option | Outcome |
|---|---|
| Transfer in ring order while no gateway pings, as the ledger did | Not built. It churns for as long as all gateways are down, and the return to the preferred replica undoes it after 2 s. |
| Count "no gateway" as unhealthy, and so unelectable | Not built. It needs no protocol change. But in a common outage no replica is electable, so a stop or a stalled disk finds no target, and each election waits one more timeout. It also misses a leader that only some gateways reach. |
| A connectivity number in each heartbeat response | Chosen. One varint in a control message, and nothing on the order path. |

A shard's number is its count of gateways, and not of gateway loops, so that one overloaded loop does not move
leaders. A gateway pings only after an answer, so pings show both directions. Their interval went from 500 to 200 ms
to fit the 2 s: one interval, 800 ms of silence, and 400 ms for which the difference must last. The last exceeds the skew
with which replicas notice a dead gateway. Ledger followers did not use their links, and now probe them.

Transfers used to start in `LeadershipPolicy` (three rules), `LoadBalancer` and `LedgerLeader`, each with its own choice
of target. They now share one definition of a successor, which is what keeps the preferred replica or the balancer from
handing a leadership back to the node that is cut off. `Replica.transferLeadership` and the transfer without a target are
gone. The transfer by a leader that a membership change removes stays in `raft`, as a step of that protocol.

A leader with stalled entries cannot transfer, because no follower has its whole log. It resigns, and must then
abstain: its longer log would make it answer a pre-vote with its own campaign. Followers that drop entries because of a
backlog or a full disk are unelectable, so overload does not trigger this rule.

A ledger leader that only the gateways could not reach still stayed, so a starting gateway never read the credentials.
Counting the gateways' polls would not work: they stay with the leader, so no follower would ever be a successor. Each
replica therefore probes each gateway, on a link that the gateway opens, and the count ranks below the count of shards.

## Gateways

| Option | Outcome |
|---|---|
| The client moves after `no_leader` | Not built. That answer comes after 2.2 s, and in a real outage every client would reconnect in a loop. It does nothing for FIX. |
| The gateway ends its sessions when it has no leader | Not built. In a real outage, clients would lose their prompt `no_leader`, and cancel-on-disconnect would fire afterwards. |
| Gateways exchange their counts of connected shards | Chosen. A silent peer counts as better only for a gateway with no shard at all. |

A shard with a reachable majority of replicas counts for 1 s after its leader is lost. Otherwise a gateway of a
one-shard cluster would end its sessions just before the leadership moves to a replica that it reaches. A gateway that
misses only some shards waits 3 s, because leaving interrupts the working ones, and reconnects after a restart are skewed.
The existing session error 6 is reused, so released clients follow.

For spreading back, gateways could shed sessions by count. They cannot know which clients have another address, though,
and their own FIX and HTTP sessions have none. The client already spreads its sessions evenly, so returning to the first
gateway restores the spread with no protocol change. It probes on a second connection, so a dead gateway costs it nothing.
That connection cannot simply take over: its logon carries a fill epoch that is stale by then. Cancel-on-disconnect
sessions do not return, and FIX initiators choose their gateway themselves.

## Results

The longest wait of any order, in virtual time, over seeds 1 to 12. Two sessions send 20 orders/s each, and never retry.

| Partition | Lowest and highest |
|---|---|
| Leader from all gateways, three directions | 1,176 to 1,497 ms |
| Leader from one gateway | 1,255 to 1,297 ms |
| Entries or acknowledgements | 614 to 1,157 ms |
| Gateway from all matching nodes, or all nodes | 1,546 to 1,670 ms |

At first, seeds 2 and 10 failed with `gateway_queue_full`. A trace of each refusal showed that the queue of 256 was never
full: the measured sessions shared a credential with the background workload, which had taken that credential's half.
The refusal was right, so each measured session now has its own credential, with the same workload and limits, and all 12 seeds pass.
One early run of seed 12 had a `timeout`, which is how the client reports the refusal of a resent order. It did not
recur on that seed, nor on 40 or more seeds of each case that cuts off a gateway, so that cause is likely but unproven. Seed 9 has one shard, so the case of a gateway that misses only one does not apply.
Nothing was measured at peak load.

## Wrong guesses

The first version passed every case on seed 1. Eight seeds showed two defects, both with an election timeout of 150 ms.

- A new link counted as connected for 800 ms before its first ping. Under a one-way partition, the gateway's repeated
  connects made the old leader look reachable, and the term rose by 7 or 8 instead of 1. A link now counts from its first ping.
- The stall timer restarted whenever no majority was electable. A stalled channel reconnects after four election
  timeouts, which makes its follower unelectable for a moment, and one order waited 4,064 ms. The timer now only pauses.

Two other tests failed, and neither for the reason first assumed, a defect in the new rules.

- Two cases of `LostMajorityTest` relied on the ledger's needless change of leader, which closed its links and so dropped
  stalled seal reports. With a stable leader these arrived after the heal and settled two more epochs, and recovery rightly refused.
  The scenario now resets those connections.
- `SessionBalancingTest` fails on 10 of 30 seeds on 6b81d4e. The last of three equal sessions had to fit the remaining load
  exactly. With a tolerance of an eighth, all 30 pass.

The probes shifted the simulator's random numbers, which exposed two tests that had passed by their seed. The page count in
`SubscriptionTest` depended on how long the subscription took to arrive, and failed on 15 of 30 seeds. It now starts the feed
after the first page request, and passes on all 30. `FixSessionTest` expected a mass cancel's report after its
ExecutionReports, which travel on another connection.
