# The burst with the first polling loops

These runs preceded the [removal of stalls](../decisions/performance/stalls.md). [Performance](../../docs/performance.md) has the current figures.

On one 32-vCPU machine, Rivanne carried the burst of 3,000,000 requests/s for 90 s with nothing refused in three runs of four,
but not within the limits of an acknowledgement p99 of 10 ms, a p99.9 of 50 ms and a settlement p99 of 250 ms. The one burst that
met all three had 500,000 requests/s; no rate between those two has been run for 90 s.

Times are in milliseconds. The two releases ran in turn, and every finished run was verified. Release 0.2.0 is commit `246058ba`
for seeds 8101 and 8102, `30c7e44c` for seed 8106, and `3713a270` otherwise.

| Workload | Release | Seed | Steal | Achieved | Refused | Ack p50 | p99 | p99.9 | Settlement p99 |
|---|---|---|---|---|---|---|---|---|---|
| `open`, 3M/s for 90 s | 0.2.0 | 8101 | 6 s | 2,999,736/s | 0 | 13 | 78 | 264 | 299 |
| | | 8102 | 1 s | 2,999,796/s | 0 | 11 | 37 | 174 | 283 |
| | | 8103 | 222 s | 2,999,627/s | 0 | 22 | 99 | 177 | 549 |
| | | 8106 | 655 s | Fell behind after 17 s; stopped unverified | | | 60,000 in the last second | | |
| | 0.1.0 | 8101 | 2 s | 2,988,196/s | 321,133 | 15 | 1,925 | 5,112 | 1,933 |
| | | 8102 | 680 s | 2,064,273/s | 5,797,413 | 14,418 | 71,303 | 82,838 | 71,827 |
| | | 8103 | 1 s | 2,987,596/s | 4,545 | 12 | 494 | 791 | 668 |
| `open`, 500,000/s for 90 s | 0.2.0 | 8104 | 0 s | 499,983/s | 0 | 3.8 | 8.7 | 16 | 125 |
| `normal`, 300,000/s for 30 s | 0.2.0 | 8105 | 0 s | 299,945/s | 0 | 3.3 | 6.7 | 10 | 119 |
| | 0.1.0 | 8105 | 0 s | 299,931/s | 0 | 4.4 | 9.7 | 16 | 116 |

At 3M/s a typical second has a p99 of 25 to 30 ms in both releases. They differ in the stalls, and in recovering from them.

The cluster and the load then take 29.5 cores, of which 26 poll, and 43 GiB. A request writes 163 B to disk, of which 76 B
go to new blocks and 65 B are kept; release 0.1.0 writes 213 B and keeps 105 B. An idle cluster took 0.84 cores in one sample.

| Hop at 3M/s, seed 8102 | Mean | p99, at most |
|---|---|---|
| Gateway, until the batch is written | 1.7 | 7.5 |
| Leader, until the proposal | 1.1 | 7.5 |
| Commit, with a log sync of 1.4 | 2.3 | 10 |
| Apply | 0.25 | 2 |
| Whole round trip from the gateway to the shard | 5.4 | 20 |

Other flows ran once each for 12 s, after 14 s at a tenth, on a machine of 62 GiB at `3713a270`. All were verified. The five
[example workloads](../../examples/workloads) were written without tuning the product to them.

| Flow | Offered | Steal | Achieved | Refused | Ack p50 | p99 | Settlement p99 |
|---|---|---|---|---|---|---|---|
| `quoting` | 3M/s | 19 s | All | 0 | 4.9 | 94 | 307 |
| `quoting` | 5M/s | 2 s | 4.29M/s | 212,584 | 109 | 4,620 | 4,915 |
| `news` | 2M/s | 0 s | All | 0 | 4.4 | 24 | 160 |
| `trending` | 3M/s | 10 s | All | 0 | 5.1 | 20 | 160 |
| `replace-chains` | 3M/s | 0 s | All | 0 | 4.2 | 350 | 494 |
| `microbursts` | 3M/s | 19 s | All | 0 | 17 | 414 | 635 |
| `deep-sweeps` | 3M/s | 47 s | 2.62M/s | 1,112,644 | 428 | 5,767 | 5,800 |
| `text-ids` | 3M/s | 5 s | 2.49M/s | 1,259,705 | 815 | 5,571 | 5,636 |
| A hot instrument with racing cancels | 1.5M/s | 4 s | All | 0 | 4.1 | 16 | 132 |
| Old retries and retry storms | 1.5M/s | 5 s | All | 0 | 4.9 | 231 | 367 |

On 11 machines with default settings and a round trip of 2 ms, `normal` had a p50 of 34, 42 and 44 ms and a p99 of 82, 125 and
130 ms, with nothing refused. The [journal](../decisions/performance/packet-limits.md) has those runs.
