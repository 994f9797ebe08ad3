# `open` and `news` against release 0.4.0

`scripts/measure-burst FLOW --rate 3000000 --duration 30` on 32 vCPUs of an EPYC with nothing else running, in turn with `dcb685cb`. Every run was verified and refused nothing. Times are in ms, with one figure for each run.

| Build | Flow | Steal, s | Ack p50 | p99 | p99.9 | Settlement p99 |
|---|---|---|---|---|---|---|
| `f1030364`: the fixes of losses and crashes | `open` | 41, 6, 10 | 7.9, 6.1, 7.1 | 210, 13, 18 | 758, 35, 91 | 381, 154, 166 |
| 0.4.0 | `open` | 21, 20, 4 | 8.3, 5.6, 6.2 | 17, 13, 14 | 26, 26, 47 | 148, 151, 173 |
| `8af05b5f`: with the speed work | `open` | 10, 1, 4 for both flows | 6.1, 5.4, 5.6 | 17, 14, 18 | 54, 34, 63 | 181, 148, 162 |
| | `news` | | 6.7, 5.9, 7.0 | 860, 15, 297 | 1,622, 38, 528 | 950, 169, 399 |
| 0.4.0 | `open` | 115, 1, 2 for both flows | 9.3, 5.5, 5.3 | 96, 12, 11 | 252, 23, 24 | 391, 146, 142 |
| | `news` | | 7.5, 5.3, 6.0 | 46, 14, 13 | 171, 42, 26 | 196, 143, 156 |

The fixes made the matching loops 2 to 3 points busier. **The tail is worse than the release's, above all on `news`, and the cause was not known then.** `8af05b5f` still had the [rule for hot admission](../decisions/performance/hot-admission.md).
Other candidates are the collector's options, the compilers' CPUs and the balancer's change; none was timed alone on these flows. Fixed heaps raise a burst's memory from 45 to 67 GiB.

Without that rule, `fdb38501` had a p99 of 2,507, 20, 22, 14 and 13 on `news`, in turn with 35, 23, 12, 16 and 12 for the release.

## The search for the cause

[The decision](../decisions/performance/compiler-backlog.md) has the cause, and the runs of each option. These first runs had a sampler beside them, and a burst of 14 s. A second burst of 5 s followed after 7 s at a tenth. All were verified.

| Build | Flow | Steal, s | Refused | Ack p99 | The second burst's worst second |
|---|---|---|---|---|---|
| `252cdb7d` | `news` | 193, 283, 227 | 19,697, 34,335, 0 | 11,534, 11,600, 1,458 | 50; 17 once the backlog had drained; 1,901 |
| 0.4.0 | `news` | 191, 247, 35 | 0, 81,927, 0 | 6,128, 7,668, 56 | 55, 132, 11 |
| `252cdb7d` | `wide-books` | 19 | 0 | 70 | 30 |
| 0.4.0 | `wide-books` | 2 | 0 | 34 | 14 |

## With the new warm-up

About `017d140f`, which also has the compiler's lower priority, in turn with the release. `news` ran for 30 s with seeds 401 to 404, and `wide-books` for 20 s with 405 and 406. All were verified.

| Build | Flow | Steal, s | Refused | Ack p50 | p99 | p99.9 | Settlement p99 | Worst of the first five seconds |
|---|---|---|---|---|---|---|---|---|
| New | `news` | 213, 110, 3, 0 | 0 | 16, 27, 6.0, 4.6 | 193, 1,028, 15, 11 | 281, 1,810, 47, 30 | 348, 1,163, 146, 139 | 206, 1,376, 56, 45 |
| 0.4.0 | `news` | 114, 58, 33, 0 | 0, 5,155, 0, 0 | 13, 22, 13, 6.1 | 285, 10,551, 983, 15 | 672, 16,122, 2,818, 34 | 504, 10,617, 1,278, 153 | 733, 2,088, 2,326, 39 |
| New | `wide-books` | 0, 0 | 0 | 6.5, 6.9 | 295, 194 | 455, 381 | 485, 342 | 479, 399 |
| 0.4.0 | `wide-books` | 0, 0 | 0 | 5.6, 6.0 | 17, 17 | 41, 46 | 152, 176 | 58, 43 |

`news` was better in each pair, though the third had unequal steal. **`wide-books` was worse in both.**

`6626dc7d` lacks the lower priority, and ran in turn with the release: `open` for 30 s with seed 404, and `wide-books` with the seeds above. All were verified, and refused nothing.

| Build | Flow | Steal, s | Ack p50 | p99 | p99.9 | Settlement p99 | Worst of the first five seconds |
|---|---|---|---|---|---|---|---|
| `6626dc7d` | `open` | 14 | 6.6 | 14 | 28 | 150 | 25 |
| 0.4.0 | `open` | 71 | 9.5 | 40 | 189 | 336 | 331 |
| `6626dc7d` | `wide-books` | 1, 1 | 6.6, 6.8 | 307, 504 | 561, 950 | 774, 627 | 589, 1,155 |
| 0.4.0 | `wide-books` | 2, 1 | 7.0, 6.5 | 45, 32 | 95, 55 | 187, 168 | 75, 56 |

So the priority is not what slows the step of `wide-books`. After five seconds, both builds have about the same p99.
