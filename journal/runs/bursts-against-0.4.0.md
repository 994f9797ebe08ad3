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

The fixes made the matching loops 2 to 3 points busier. **The tail is worse than the release's, above all on `news`, and the cause is not known.** `8af05b5f` still had the [rule for hot admission](../decisions/performance/hot-admission.md).
Other candidates are the collector's options, the compilers' CPUs and the balancer's change; none was timed alone on these flows. Fixed heaps raise a burst's memory from 45 to 67 GiB.
