# The order path after its stages were reworked

Every stage was reworked with the goal of halving its cost. **None reached that.** The [current figures](../../docs/performance.md#results) miss every target but that of `normal`.

## Before and after

`open` at 3M/s for 90 s, in turn on one EPYC host whose steal fell from run to run, so each pair favours the later build. Times are in ms.

| Commit | Steal, s | Refused | Ack p50 | p99 | p99.9 | Settlement p99 | Matching loops busy, % |
|---|---|---|---|---|---|---|---|
| `79908c8e` | 856 | No result within 230 s | | | | | |
| `4c1feca8` | 725 | 1,195,727 | 30 | 50,594 | 69,730 | 50,594 | 68 to 80 |
| `79908c8e` | 307 | 0 | 18 | 89 | 163 | 375 | 88 to 93 |
| `4c1feca8` | 162 | 0 | 11 | 54 | 125 | 254 | 69 to 85 |
| `79908c8e` | 35 | 0 | 6.2 | 38 | 358 | 408 | 71 to 82 |
| `4c1feca8` | 16 | 0 | 6.5 | 24 | 137 | 173 | 63 to 78 |

The cost of a request at 2.4M/s on the Xeon was 9,988 ns before, without steal, and 9,293 after, with 127 s of steal. In the second run the order book, whose cost for `open` did not
change, took 995 ns instead of 822, so the two are not comparable.

`quoting` at 5M/s for 15 s, in turn on one EPYC host. Release 0.2.0 held this rate on another, with a p99 of 10.6 ms, so an earlier regression is not ruled out.

| Commit | Steal, s | Achieved, M/s | Refused | Ack p99 |
|---|---|---|---|---|
| `79908c8e` | 25, 7, 2 | 4.64, 4.88, 4.73 | 5.0M, 2.2M, 4.1M | 8,978, 5,046, 7,143 |
| `a22144ae` | 6, 5, 1 | 4.97, 4.99, 5.00 | 945,493, 353,473, 0 | 2,359, 1,425, 135 |

## An auction in the warm-up

Time until all uncrosses of `opening-auction` had settled, one run each. The warm-up was kept; its effect on `open` was not measured alone.

| | Without | With |
|---|---|---|
| No fault; steal 105 and 70 s | 1,994 | 1,342 |
| A matching node killed; steal 7 and 2 s | 1,266 | 859 |

## Trials that decided nothing

- JVM options in separate processes beside other builds: six single runs took 690 to 1,060 ns, which the changing load explains as well as the options do.
- Attributing late acknowledgements to stalls, and six paces of writes within one run: the host had 200 to 440 s of steal, and every thread stalled.

## Leads

- With little steal, a typical second has a p99 of 10 to 15 ms, and a few have 40 to 170. The limit needs both to fall.
- The three log writers share one CPU, and wait for it twice as long as they run.
- The hot leader's admission takes 36% of its loop, and is the next stage to leave it.
- With three gateways, the burst's first five seconds had a p99 of up to 1.6 s before any fault.

## The figures that these replace

This release (commit `9ac275ef`) and 0.3.0 ran `open` at 3,000,000 requests/s for 90 s in turn, on one 32-vCPU machine with a busy host. This release
refused nothing, but missed the acknowledgement's p99 in every run. It took 29 cores, of which 26 poll, and 44 GiB.

| Release | Steal, s | Refused | Ack p50 | p99 | p99.9 | Settlement p99 | Bytes written for a request |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 216, 112, 21 | 0, 0, 0 | 11, 10, 8.0 | 65, 26, 19 | 135, 100, 37 | 449, 225, 185 | 109, 109, 110 |
| 0.3.0 | 329, 152, 56 | 13.5M, 8.4M, 86,605 | 10,093, 21, 13 | 108,528, 16,908, 342 | 120,062, 22,807, 721 | 109,052, 17,302, 655 | 197, 168, 167 |

On a quieter machine of that size, with bursts of 30 s and this release at `9357602c`, neither refused a request:

| Release | Steal, s | Ack p50 | p99 | p99.9 | Settlement p99 |
|---|---|---|---|---|---|
| 0.4.0 | 32, 16, 8 | 4.0, 3.7, 3.9 | 10.6, 12.9, 11.3 | 34, 45, 25 | 173, 207, 178 |
| 0.3.0 | 9, 6, 13 | 4.8, 4.6, 6.2 | 14.6, 14.1, 28.7 | 34, 27, 84 | 250, 257, 274 |

The flows below are from 0.2.0, at commit `793f2c71`. Its other flows ran once each for 15 s, after 14 s at a tenth; `news` ran for 90 s.
`deep-sweeps`, `microbursts` and `text-ids` are [example workloads](../../examples/workloads).

| Flow | Offered | Steal | Achieved | Refused | Ack p50 | p99 | Settlement p99 |
|---|---|---|---|---|---|---|---|
| `normal` | 300,000/s | 7 s | All | 0 | 1.9 | 3.8 | 116 |
| `quoting` | 5M/s | 9 s | All | 0 | 5.0 | 10.6 | 125 |
| `news` | 3M/s | 5 s | 2.93M/s | 1,159,021 | 4.3 | 16,712 | 16,777 |
| `deep-sweeps` | 3M/s | 5 s | All | 0 | 4.4 | 12 | 159 |
| `microbursts` | 3M/s | 81 s | All | 0 | 14.8 | 67 | 305 |
| `text-ids` | 3M/s | 32 s | 2.45M/s | 1,068,323 | 21 | 12,321 | 12,321 |
| A hot instrument with racing cancels | 3M/s | 3 s | 2.84M/s | 1,113,739 | 4.7 | 6,488 | 5,997 |
| Old retries and retry storms | 2.4M/s | 40 s | All | 65,200 | 10 | 537 | 578 |
