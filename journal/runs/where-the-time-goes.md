# Where the time goes on one machine

`open` at 3M/s for 90 s, with the whole cluster and the load on 32 EPYC vCPUs. [Separate machines](separate-machines.md#where-the-time-goes) have their own table.
The run is of `535312b6`, which adds a throwaway trace to the release's order path. All 270M requests were verified, and none was refused. The vCPUs waited 79 s for the host. Times are in ms.

## Beside the limit

| | Measured | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|
| The burst | 90 s | 90 s | 1.0 | The load is open loop. |
| Typical acknowledgement | 5.9 | 2.2 | 2.7 | The [sockets' roofline](../decisions/performance/polling.md#the-sockets-roofline) for 256 connections on six gateway loops is a mean wait of 2.0. Add one sync of the idle device, 0.08, and six hops of 0.012. |
| Slowest 1% | 18.3 | 8.5 | 2.2 | An earlier run of a skeleton with the same sockets, TLS and synced log, a fixed cost for each stage, and no ledger |
| Slowest 0.1% | 34 | | | |
| Settlement, slowest 1% | 144 | 103 | 1.4 | 99 for the epoch, and an acknowledgement's limit in each direction |
| Bytes written for a request | 106 | About 50 | 2.1 | A packed request and its fill take about 14 B on each of three replicas, and one copy of the nets 9 B over the five ledger nodes. |

## Phases

Each shard and each loop counts as a machine. These are the typical and the slowest 1% of each of the 64 shards' requests:

| | Median shard | 90% | Last |
|---|---|---|---|
| Typical request | 5.9 | 6.0 | 6.0 |
| Slowest 1% | 18.6 | 19.2 | 19.6 |

An epoch is the one step that waits for all shards. These are the times from the ledger's cut, as the median and the p99 of 881 epochs:

| Phase | Half of the shards | 90% | Last | Long tail of the median |
|---|---|---|---|---|
| A majority has reported the seal | 7.8, 18 | 13.6, 23 | 18.7, 31 | 5.1 |
| The netted delta has arrived | 7.0, 17 | 9.8, 26 | 11.5, 28 | 1.7 |
| All rows are packed and proposed | | | 20.9, 39 | |
| The epoch is settled | | | 25.9, 45 | |

## What the time is spent on

The mean of each step of a request, from the nodes' histograms:

| Step | Mean | It waits for |
|---|---|---|
| The gateway's queue | 1.34 | Its link's turn to write |
| Proposal | 0.65 | One of two entries in flight |
| Commit | 1.57 | A sync of 0.92, and a follower's loop |
| Applying | 0.09 | |
| Between gateway and leader | 0.61 | The other loop's next read |
| Between client and gateway | About 1.6 | The connection's turns. This is the median less the steps above. |

So a request mostly waits for a turn or a batch. The loops, however, work:

| Cores | Computing | Sending, with TLS | Writing the log | Polling | Waiting for a CPU |
|---|---|---|---|---|---|
| 15 matching loops | 8.2 | 2.5 | | 4.3 | 0.0 |
| 6 gateway loops | 1.2 | 3.6 | | 1.2 | 0.0 |
| 5 load loops | 1.8 | 1.9 | | 1.3 | 0.0 |
| Matching nodes' other threads | 1.1 | | 0.55 | | 2.3, of which the log's writers 1.1 |
| Ledger nodes | 0.9, with their sockets and logs | | | | 0.65 |

The loops' shares are from a profiled run of 18 s at `d9081768`, and the rest from the scheduler's counters in this run. The matching loops' own metric had them 76% busy.
 The disk was busy 84% of the time, with 15,000 writes a second and 2.5 requests in its queue.

## Why the last were last

- **Requests: waiting for others.** All shards have the same tail, and the six slowest ranked 13th to 42nd by size. The p99 of 61 seconds was at most 11, and three consecutive seconds had 33 to 44. An
  [earlier trace](../decisions/performance/stalls.md#attributing-late-answers) blamed such seconds mostly on the one disk that eight logs share.
- **Deltas: more work, and a shared worker.** The last delta was the epoch's largest in 11% of the epochs, and one of its five largest in 26%.
- **On a disturbed host: more work.** The same trace on `d9081768` (`58579c0f`) lost 452 s to the host, and served 2.70M/s with a p99 of 32 s. The largest shard's typical request took 15 s and the median shard's 59 ms.
  Matching loops ran for only 11.9 of their 15 cores while workers waited for 3.9, which fits searches for late cancels. Those have [since become rarer](../decisions/matching/late-cancels-at-any-age.md). Another such
  run, with 483 s, refused nothing and had a p99 of 92.

## Other divisions of the cores

The loops are busy, so I tried to give matching more of them, at `d9081768`. A layout counts matching, gateway and load loops. Each cell is one run of 15 to 20 s: p50, p99 and seconds of steal.

| Flow | 15/6/5, kept | 18/4/4 | 18/6/4 | 18/4/5 |
|---|---|---|---|---|
| `open`, 3M/s | 6.7, 45 (70) | 9.3, 29 (46); 17, 80 (107) | 33, 13,435 (208) | |
| Uniform firms and instruments, 3M/s | 7.4, 56 (0) | 8.2, 21 (0) | 9.0, 63 (67) | |
| `quoting`, 5M/s | | | | 15, 1,122 (82) |
| `open`, 4.5M/s | | | | 3.81M/s served (89) |

Four gateway loops help a flow that is heavy on matching, but raise the median of `open`, and leave two loops for the whole burst when a gateway fails. With 28 pinned loops, the remaining threads waited for
10 cores, and settlement took 489 ms. **Wrong guess:** that three more matching loops would be a gain for every flow.

## What stands in the way

- **Turns.** A write with TLS costs about 10 µs, so six loops cannot visit 256 connections and 15 links in much less than 4 ms. That leaves 4 ms between the median and the target for the p99.
- **One disk.** It is 84% busy at 3M/s. History and snapshots write 53 of the 106 B, on all three replicas.
- **CPU time.** A request takes 7.3 µs over all processes, of which sockets take 2.7. That is 22 of 32 cores at 3M/s, so 6M/s needs about half the cost in every stage; the largest one, a gateway's sockets, has 17%.
