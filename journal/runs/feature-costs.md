# What the features cost in a burst

## Problem

The features of firms and operators should cost the burst less than 5%. Their costs were known only for the
state machine alone ([mass cancel](../decisions/matching/mass-cancel.md), [limits](../decisions/matching/operator-controls.md)), because no workload used them.

## Method

`scripts/measure-features features 500000 SECONDS --seed 1`, on 14 cores of a shared machine. Flight Recorder
sampled the event loops of two matching nodes and both gateways for 14 s. It sees only Java code, so the
shares leave out TLS and system calls. There is one profile of each build: `9d80313` and `ae63d9f`. Other work
took the cores during the second run, so the two runs' rates cannot be compared. Both were verified.

| Loop | Code | Before | After | Change |
|---|---|---|---|---|
| Matching | Adding new orders to the firm index | 3.7% | below 0.25% | Orders are appended, and linked only by the next mass cancel |
| Matching | Mass cancels | 3.2% | 0.3%, not comparable | They now include that linking |
| Matching | Size and value limits | 1.9% | 1.1% | A market order needs at most one sum over the levels, unless it reaches the limit |
| Matching | Self-trade prevention | 4.5% | 5.5% | None |
| Matching | Cancel-on-disconnect | 1.3% | 0.8% | None |
| Matching | Market data | about 2% | about 1% | None |
| Gateway | Rate limits | 5.3% | 0.8% | A loop takes a millisecond's permits at once |
| Gateway | Market data | 6.3% | 2.5% | A frame that a reader gets in full is not copied event by event |

The unchanged rows show the noise: about one point. The mass cancels of the first version of the driver each
waited for the previous one, so the overloaded second run had far fewer in its window. They are open loop now, and
their cost with the deferred linking has not been profiled again.

I expected market data to dominate the matching loops, and it was the smallest part. Self-trade prevention is the
largest, but it reads the orders that matching reads next, so some of its cache misses have only moved.

## Price bands

Trade records and bands together may cost 3% of the burst rate. At `d6281531`, `open` ran for 10 s at 300,000/s and 10 s at
3M/s, alternately without and with bands, on one 32-vCPU VM. `scripts/measure-features` has no mode for bands, so
`scripts/measure-burst` ran with `RIVANNE_DURING_LOAD='./rivanne instrument band --all --follow-last-trade --percent 10'`.
`instrument list` confirmed the bands afterwards. Every run was verified and made 0.95 fills per request.

| Bands | Seed | Steal, s | Achieved | Refused | Ack p50, ms | p99 | Mean busy time of the 15 matching loops |
|---|---|---|---|---|---|---|---|
| Off | 52301 | 752 | 1,801,395 | 1,024,743, and 462,290 unknown | 2,507 | 17,564 | 80.5% |
| On | 52301 | 407 | 2,795,818 | 1,215,985 | 177 | 4,227 | 76.0% |
| Off | 52302 | 237 | 2,995,995 | 223,967 | 47 | 905 | 68.3% |
| On | 52302 | 178 | 2,994,118 | 0 | 38 | 348 | 75.7% |
| Off | 52303 | 155 | 2,997,071 | 0 | 22 | 252 | 70.1% |
| On | 52303 | 151 | 2,957,679 | 585,124 | 64 | 1,737 | 78.7% |

In the two pairs that served about the offered rate, the loops were 11% and 12% busier with bands. So the 3% is not shown to
hold. Neither is that cost established: busy time includes steal, and the script's sampling window is inexact on a saturated
machine, where it reported 34.5 cores of 32 for the fifth run. This needs a quiet host or a profile. Timestamps and the other
features were not measured alone in these runs.

## The close of a day

A bulk cancellation sorted its orders in a `PriorityQueue` of records. `OrderIdHeap` keeps the IDs in an array.
`MassCancelBenchmark` with 130,000 orders, two runs of three iterations, in ms of CPU:

| Heap | Iterations | Median |
|---|---|---|
| Objects | 273, 126, 108; 206, 142, 90 | 134 |
| Arrays | 103, 87, 89; 163, 85, 125 | 96 |

An early close under load had 20,763 refusals and no log. Two closes with 1M resting orders at 50,000 requests/s:

| Cores | Heap | Highest p99 of a second | Refused or unknown |
|---|---|---|---|
| Shared with builds and tests | Objects | 13.6 s | 186,861: `gateway_queue_full`, `no_leader`, timeouts and `out_of_order` |
| 14 of its own | Arrays | 1.3 s | 0 |

So a close can cause refusals. All 192 replicas expire their orders at once while their shards wait. Without spare
CPU that outlasts the gateways' queues. The refusals began 6 s after the stall, and every request got its result on a retry.
Whether the early run had the same cause cannot be established.

## Not built: an index of fills by firm

`fills --firm` decodes every event of its epochs: 21.9 s after an hour's soak.

| Option | Why not |
|---|---|
| An index or a filter of firms for each block | Two more random writes for each fill on each replica, and more bytes on a disk that already limits the burst |
| Skip the epochs in which the ledger has no net for the firm | A self-trade, or a buy and a sell that cancel, nets to zero |
| An index built by the first query | That query scans anyway, and the index needs a bound and repair of its own |

`--from-epoch`, `--day` and `--instrument` bound the scan, and a subscription or a drop copy avoids it.
