# The order path after drafts and the fixes for overload

Bursts of 20 s at 3M/s on 32 EPYC vCPUs, in the order in which they ran. Each flow had one host, whose steal fell from run to run and so favours the later build of a pair.
All were verified. Times are in ms.

| Flow | Commit | Steal, s | Refused | Ack p50 | p99 | p99.9 | Settlement p99 |
|---|---|---|---|---|---|---|---|
| `news` | `203681f7` | 121 | 1,699,871 | 14 | 11,534 | 13,631 | 11,534 |
| | `41968688` | 42 | 0 | 9.0 | 90 | 159 | 373 |
| | `203681f7` | 7 | 101,672 | 6.8 | 766 | 1,409 | 823 |
| | `41968688` | 4 | 0 | 6.6 | 55 | 122 | 188 |
| | `203681f7` | 0 | 0 | 5.6 | 344 | 459 | 403 |
| | `41968688` | 0 | 0 | 6.2 | 23 | 44 | 164 |
| `open` | `203681f7` | 27 | 0 | 7.9 | 116 | 241 | 257 |
| | `fbd3ecfc` | 8 | 0 | 7.9 | 18 | 28 | 159 |
| | `203681f7` | 0 | 0 | 5.3 | 19 | 57 | 225 |
| | `fbd3ecfc` | 0 | 0 | 5.3 | 18 | 200 | 193 |
| | `203681f7` | 0 | 0 | 5.7 | 16 | 31 | 209 |
| | `fbd3ecfc` | 1 | 0 | 5.7 | 12 | 23 | 148 |

The median of `open` did not change. The balancer's, the disk's and the ledger's changes were not timed alone on a whole cluster.

The bursts of 90 s at `4c1feca8` are in the [previous entry](order-path-stages.md), but for one on the Xeon: a p99 of 22 and a settlement p99 of 159, with 70 s of steal.

## Leads

- Two bursts of 15 s on the Xeon had three or four slow seconds at their start, of up to 161 and 458 ms, and then 7 to 25 ms. The warm-up misses some
  branches, and `--duration` shortens the phase before the burst.
- Matching loops are 75 to 95% busy in every flow that misses, and gateway loops about 70% with work that yields. A layout of 18 matching, 4 gateway and 5 load loops is untried.
- A hot shard that is seconds behind searches for the orders of late cancels, also on its followers, and then serves a fraction of its capacity.
- `SuccessorTest` has twice timed out on a saturated machine while it waited for a copied process to exit. It now prints both processes' logs; see [the probable cause](../bugs/consensus/both-processes-exit.md#the-timeouts-of-successortest).
