# 192 idle matching nodes saturated 32 CPUs

- **Found by** a release check, and explained by an independent test of the system at its full size (both models).
- **Symptom.** After `up --matching-nodes 192`, the idle nodes used 29 to 30 CPUs and held 84,039 sockets. `status` called them all down, and `audit` timed out.

## Causes and fixes

| Cost | Grew with | Fix |
|---|---|---|
| Each node sampled every other's clock, and sorted all samples for each response | The cube of the nodes | With over 16 peers, only the ledger nodes sample all. They relay ranges of nodes whose clocks agree (`SampleRelay`). |
| A ledger node visited every link for each seal report, and for each shard at each health check | Shards times nodes | An index of the links by shard |
| The load balancer listed its peers from all shards' placements 50 times a second | Shards times nodes | It lists them only after it has gained a leader |
| Raft ticks, load samples, probes and scrubbing woke each node's loop 290 times a second | The nodes | `up` marks the nodes of such a layout as oversubscribed, and they do this work less often, from one timer. Their gateways get one loop, and they compile sooner. |
| `status` made 199 TLS handshakes on one thread within the 3 s of each node | The nodes | 40 ms more for each node beyond 32 |

## Results

`up --matching-nodes 192` alone on 32 vCPUs (AMD EPYC), 10 s after its end. The builds did not run alternately. Steal is in CPUs, and raises the other figures.

| Build | Busy CPUs | Steal | Sockets | Wake-ups of a matching loop each second | `status` |
|---|---|---|---|---|---|
| 0.4.0, in the independent test | 29 to 30 | | 84,039 | | All down |
| Relayed clocks | 19.9 | 5.5 | 12,441 | 298 | All down |
| And the index, grouped ticks, and fewer probes, load samples and scrubs | 13.6; 11.0 a minute later | 6.9; 2.3 | 12,210 | 186 | All down |
| And earlier compilation | 11.0 | 2.6 | 12,117 | 194 | All up |
| All fixes | 9.8; 8.9 half a minute later | 3.3; 1.8 | 10,358 | 130 | All up |
| All fixes, three more runs, rounded down | 8, 9 and 7 | 250, 97 and 1 s in the whole run | | | All up, and `audit` passed |

**The aim of 8 CPUs is met only on a calm host.** What remains is linear, and has no large part: each replica still seals, syncs and reports ten epochs a second.
`load open --rate 50000 --duration 10` and the following `audit` passed on the third and the fifth row's builds.

## Options that lost

| Option | Why not |
|---|---|
| The median of a fixed subset of the nodes | A minority of all clocks can be a majority of the subset |
| Taking a ledger node's median as the time | One ledger node that is partitioned or has just started would decide. Samples are merged for each node instead. |
| Relaying each sample's age | After a stop of a ledger node's monotonic clock, old samples would seem recent, and would lower every node's time |
| Longer Raft ticks | The order of candidates and `LeaderTimeout` count ticks. They are run in groups instead, and only while every leader is known. |
| Still earlier compilation, without concurrent refinement | 7.7 CPUs on a calm host, which is no gain |
| Sleeping between the iterations of a quiet loop | Not built. It would merge wake-ups, but delay each hop of an order. |
| Less periodic work whenever a node is idle | It would change the detection of faults in every cluster, for a gain in one layout |

**Wrong guess.** The clocks seemed to be the whole cost. With 24 nodes they took under a tenth of a loop's time, and a node still used 110 ms of CPU time a second.

**Tests.** `ClockExchangeTest.shouldNotSampleInProportionToTheNodeCount`, `RelayedClockTest`, `OversubscribedHostTest`, `TimerCoalescerTest`, `MachineTest`. The allowance of `status` has no test at that size.

**Cost.**

- A relayed sample is up to 1 s old instead of 0.5 s. Until its first relay, about a second after its start, a matching node of a large cluster knows only the clocks of the ledger nodes and of its shards' replicas. That [was a bug](clocks-before-the-first-relay.md).
- A ledger node samples clocks from its start, also without a schedule.
- An oversubscribed node scrubs at a sixteenth of the rate, checks its heap every 200 ms instead of 50, and compares its delays with its peers' every 500 ms.
  It learns of a missed topology change after up to 5 s instead of 1 s, and writes its event log every 250 ms.
