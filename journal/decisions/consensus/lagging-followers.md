# A lagging follower no longer slows its leader

## Problem

Five mechanisms handled a follower that is behind: `ApplyScheduler`, the credit in `FlowControl`, and thresholds at 4, 16
and 32 MiB. [flow-control.md](../performance/flow-control.md) never measured what credit costs. A leader could also apply 128 KiB, about 5 ms,
in one loop iteration, however small its backlog.

## Two policies

| | Old | Simple |
|---|---|---|
| A follower lags in overload | The leader proposes one byte for every two that the follower applies | Nothing slows the leader. The follower takes up to three quarters of its loop, and downloads a snapshot beyond 32 MiB. |
| Leaders' bytes in one iteration | 128 KiB minus the followers' slice | 16 KiB and a 16th of their backlog, up to the old limit |

Commit `e5ca618a` has both, with `-Dflow.old=true` for the old one. The two changes were not measured alone.

## Runs

All are `open` with 12 shards and one loop a node. The clusters of one row ran at the same time on disjoint cores.
Only the last row is from a machine that ran nothing else, and that one had steal time.

| Cores; offered rate; fault | Served, 1,000/s: old | Simple | Seconds until up: old | Simple |
|---|---|---|---|---|
| 6; 900,000/s for 40 s; kill and restart after 3 s | 537, 406, 438 | 523, 417, 428 | 14, 14, 16 | 15, 17, 14 |
| 6, with all matching nodes on one; 450,000/s for 40 s; pause of 4 s | 150, 116 | 111, 109 | 2, 2 | 2, 10 |
| 8, with all matching nodes on two; 800,000/s for 14 s; pause of 2 s | 303, 344 | 335, 403 | 0, 1 | 7, 7 |

The runs of the first row were verified, but the load generator was part of their limit, so credit may seldom have applied.
In the second row other programs used the same cores, at a load average up to 60. Of the last two rows only one run was
verified; the others reached the time limit of the measurement while their backlog drained.

## Decision

The simple policy. It served 14% more in the cleanest comparison, the same in the first and less in the noisiest, so the
evidence on capacity is weak. It removes the credit, two hysteresis timers and the `ApplyProgress` message.

**The cost is a longer catch-up in overload,** by about 7 s here. My guess that credit gains nothing was wrong. A node that is
slower than its peers now stays `recovering`, and downloads snapshots, for as long as they are saturated.

The three thresholds stay, because they have different jobs: 4 MiB decides who may lead, 16 MiB bounds memory, and 32 MiB starts a
download. One common value was not tried.

## Not measured

- The length of an iteration. The 1 ms follows from 20 KiB at 40 µs for each KiB, and an entry of 32 KiB is still applied whole.
- `fault-test --seed 304 --kinds kill_all --load-rate 300000` on 8 cores, whose failure was the reason for the credit.
  On 32 cores, which other work kept at a load average of up to 148, it passed with 20 faults and no violation. An earlier run
  was stopped from outside during its 15th fault, before its checks. The slowest recoveries of the two runs took 36 s and 39 s.
