# Baseline

Measure later versions against **`a406b6c`**. It is the first commit measured to do the whole job: a
90 s burst of `open` at 1,000,000 requests/s, verified, with nothing refused.

`scripts/measure-burst open --rate N`, on 32 AMD EPYC vCPUs of a shared host:

| Offered | Steal | Achieved | Refused | Ack p50 / p99 / p99.9 | Settlement p99 | Cores |
|---|---|---|---|---|---|---|
| 1M/s | 99 s | 999,903 | 0 | 9.5 / 34 / 55 ms | 158 ms | 24.0 |
| 1M/s | 242 s | 999,920 | 0 | 14 / 56 / 96 ms | 232 ms | 23.5 |
| 1M/s | 292 s | 999,706 | 0 | 15 / 56 / 105 ms | 216 ms | 23.1 |
| 1M/s | 1,110 s | 880,892 | 6.3M | 0.15 / 73 / 92 s | 71 s | 17.7 |
| 3M/s | 1,327 s | 874,537 | 8.1M | 55 / 156 / 182 s | 155 s | 18.2 |

Every run was verified, but the one at 3M/s sent only 142M of its 270M requests.
The last two ran beside other jobs while the host took 15 to 20% of the
machine, so they show behaviour under overload and not the ceiling. Shortly before this commit, with
2% steal, a run at 1.5M/s worked off an initial backlog and then stayed at p50 10 to 15 ms. One at
2M/s achieved 1.57M/s.

## Before it

The first version that ran end to end, `a72aaf9`, achieved 567,000/s of 1M/s offered in one 15 s
run. The design had budgeted 2.7 µs of CPU per request for everything, and that run took 38. Disk
bytes, which the design expected to bind first, never did. The budget had assumed warm caches and
left out the cost of a socket write.

Earlier still, an overloaded cluster did not recover after the load ended. Each retry decoded a
whole block of history, so timeouts made more work than they shed; see [history](../history/history.md).

## Measuring on a shared host

Record steal time with every run. Identical settings differed by 10x in median latency between a
quiet and a contended host, and one comparison of six variants told me only which had had the quiet
host. Flipping a setting inside one long run, every 7 s, gave usable comparisons much faster than
restarting the cluster.
