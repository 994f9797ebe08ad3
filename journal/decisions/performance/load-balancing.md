# Balancing event loops and leaders

## Problem

Shard `s` ran on loop `s % n`, and instruments follow Zipf 1.0. The loop with the hottest shard also had
a dozen others, and bound the burst rate. On news, that shard is not known in advance.

## How others find a moved shard

| Option | Verdict |
|---|---|
| Announce each replica's loop, and connect every loop to every loop | Rejected by reasoning: with 5 loops, up to 5 times the busy sockets |
| Store the loop in the shard's log | Rejected by reasoning: nodes with different shards need different assignments |
| Keep the connections, and forward between threads | Chosen |

With forwarding, agreement is only an optimization, so it can be crude: nodes with the same shards copy
the first one's plan.

Load is log bytes, not CPU time. In light traffic CPU time is mostly per-entry overhead, which hides the
skew that the burst will have. I did not build the CPU variant. A leader counts twice: on a loop of its own,
the hot shard took 65 to 69% of a core as leader and 36 to 41% as follower.

## Runs

One run each, on 24 cores of a shared machine, with 4 loops a node. Loop figures are percent of a core.

| Version | Traffic | Loops of the busiest node | Ack p99 | Decisions logged |
|---|---|---|---|---|
| Static | `open`, 1.5M/s, overloaded | 44, 57, 60, 61 | 28 s | |
| Rates over 200 ms | The same, another seed | 40, 43, 46, 46 | 38 s | 144 in a minute |
| Static | `news`, 700,000/s | 76, 55, 57, 49 | 76 ms | |
| Shares over 5 s | The same | 69, 60, 58, 59 | 2.3 s; repeated, 4.5 s | 11; 9 |

**The first version oscillated.** Each node measured the same shard in other windows, so a change of the
total rate looked like an imbalance, and one leader changed nodes eight times. In overload, throughput is
an effect of the queues, and the planner chased it five times a second. The fixes went in together, so their
separate gains are not measured: shares instead of rates, a long average that a lasting surge resets, one
node's weights for both sides of a comparison, and a token bucket.

**The second was stable, and far worse than no balancing.** I had assumed that a gateway handles a move
as cheaply as it handles it correctly. But a feed sends no frame for reports that its link does not select,
so the new loop's feed began after a gap, and every subscription of 15 shards fell back to pages from
history. That is from reading the code, not from a profile. Now the old feed ends at the head, and a gateway
holds the new link's frames until it has read the old link's last.

I could not repeat the 700,000/s comparison after that fix, so the gain over the static assignment is not
measured here. One run on 14 cores stepped from 100,000 to 400,000/s with a newly hot instrument. Twelve shards
left its loop about 0.6 s after the step and the last three 0.5 s later. Nothing was refused; p99 was about 500 ms
in those two seconds and 140 to 270 ms in each later one. The pause of a single move was too small to tell from
that noise.

## Found on the way

A replica with a stalled netting worker was asked first for every delta, which limited settlement to one
fetch window a second. The ledger now asks a link that has timed out last.

## False news in overload

A trace of `open` at 4.5M/s on a host with 275 s of steal showed a node's loops at 99, 10, 52, 99 and 99%. The idle loop held one shard with 2% of the traffic.
An overloaded shard appends in lumps, and three lumps looked like news. The meter then replaced every shard's average with those 60 ms, and the plan that would
have undone it waited for the token bucket. So a short overload cost up to a third of the capacity, and became a long one.

| Change | Reason |
|---|---|
| Bytes that repay a shard's deficit are no surge | A released queue is not new demand |
| A rise counts against the node's usual bytes, and a short window weighs less | A shard does not surge because other loops stall |
| A surge restarts only that shard's average | The others' proportions were known better before it |
| A plan that gains 15% takes the hot shards' bucket | A wrong isolation ends within a second |

They went in together, and each has a test with synthetic traffic.

## Busy time corrects the weights

In `quoting` at 5M/s, the loop of the largest shard was 44 to 59% busy and the others 75 to 99%: a large shard's book stays in the cache, so its bytes are cheaper.

| Option | Verdict |
|---|---|
| A concave function of the share | Not built. Its exponent would differ between flows. |
| A learned factor for each shard | Not built. It cannot describe a slow CPU, or sockets that a loop serves for another. |
| For each loop, the measured demand less the weight that it had meanwhile | Chosen. A move counts at once, so the trailing measurement does not make it overshoot. |

In the model of `LoopCalibrationTest`, with a mean demand of 0.86, the busiest loop went from over 1 to 0.96 with the old thresholds, and under 0.94 with thresholds
two fifths lower. Those cost 10 moves in 100 s of noise instead of under 5.
