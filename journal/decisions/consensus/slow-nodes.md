# Leadership leaves a slow node

**Problem.** The leadership rules knew only dead, stalled and cut-off nodes. One with syncs of 50 ms, a tenth of its CPU time or a lossy link kept a third of the shards.

## What to measure

| Option | Verdict |
|---|---|
| Request latency on the leader | Rejected. A hot shard is slow wherever it leads, so it would move without end, and a node that leads nothing has no figure. |
| Heartbeat round trips, seen by the leader | Rejected. They do not show which end is slow, and miss the disk. |
| **Timer lateness, syncs and the fastest peer's round trip, on every node** | Chosen. Leaders and followers measure the same, so they can be compared. |

The threshold is relative to the median of the peers. Against the fastest peer, one restarted and therefore idle node would make all others slow in an overload.

## How to act

Making a slow replica unelectable would have reused the rule for unhealthy disks, but it also blocks promotions and handovers at a shutdown, for up to the whole hold time.
The flag is instead the lowest bit of the connectivity, which only ranks successors.

## Results

Seconds until a matching node or the ledger's leader led nothing, in the simulator:

| Slowdown | Runs | Time |
|---|---|---|
| Syncs of 50 ms | 24 | 0.6 to 0.8 |
| Syncs of 500 ms | 24 | 0.1 to 1.4 |
| A tenth of the CPU time | 24 | 1.1 to 1.8 |
| Packet loss, probing only the control connection | 24 | 0.1 to 2.0, and 2.3 and 3.1 |
| Packet loss, probing both connections | 60 | 0.1 to 1.8, and once 10.1, which I did not trace |

`SlowNodeTest` compares the p99 afterwards with that of a run without the fault. The run's own first seconds were no baseline, because the workload changes.
In one run of `fault-test` on a busy machine, real nodes were marked 0.6 to 1.3 s after a slow disk, 1.3 s after a throttle and 1.4 s after packet loss. None was marked without a fault.
The latency on real processes was not measured.

## At the peak

At 3M/s, a node with a tenth of its CPU time caused 104,756 refusals and 6 s of backlog. Each second for which it keeps its leaders adds a million requests to that.
Its health checks counted ticks, of which it ran one or two in 100 ms, and the mean over 1.5 s had to pass four times the busy peers' delay: 1.1 s to the mark, and 1.3 s to the
last transfer, at 1M/s on 16 vCPUs.

Checks now follow the clock, and three timer delays of 50 ms in a row suffice. At 3M/s the transfers came 0.2 s after the mark, and the p99 was over 100 ms in three seconds, with 20,699 refusals.
Those came from the gateways' overload limit, which has changed since.

**The first version made the ledger's leadership flap.** On starved CPUs, a ledger leader's own iterations last 50 to 600 ms, and each of the five nodes was marked
in turn within 7 s. The fast rule now needs several loops, so that their median says something about the process. It also needs two peers, because a single one
would get all leaders of a node that may only be overloaded.

## Wrong guesses

- *The median of the loops' sums.* A loop without a shard never syncs, so a node with two loops hid its slow disk. The sync now counts once for the node.
- *A ratio protects against an overload of all nodes.* At its onset, each node compares its new delay with its peers' old ones. The excess must now last 300 ms.
  One of seven seeds still moved a leader while all nodes were throttled.
- *Leaders would stay while all links lose packets.* The simulator delays a lost frame by 200 ms, so two losses in a row outlast the election timeout: one seed had 20 elections in 15 s
  without any node being marked. Real TCP often retransmits sooner.
