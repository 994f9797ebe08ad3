# Refused and unknown attempts during replica moves

- **Found by** the first load test of [membership changes](../../decisions/consensus/membership-changes.md): 2,614 attempts, on a saturated machine.
- **Promise.** A move fails no order of the Java client. By default that client does not retry `no_leader`, which a
  gateway answers after 1 s without a leader. So the two runs with refusals, on 2 saturated CPUs, fall short of the promise.

## What was tried

In the simulator, 40 seeds of `MoveUnderLoadTest` made 20 overlapping moves each. Clients that never retry had no
refused or unknown order. The build runs 4 seeds.

On real processes, `load normal --duration 60` ran against 11 nodes on one busy machine, while `rebalance` and `drain`
alternated. Each row is one run. Every load and audit verified.

| Shards | Requests/s | CPUs | Moves | Refused or unknown |
|---|---|---|---|---|
| 16 | 5,000 | 4 | 12 for each command | 0 |
| 64 | 10,000 | 4 | 48 for each command | 0 |
| 64 | 20,000 | 2 | None | 0 |
| 64 | 20,000 | 2 | 48 for each command | 811 |
| 64 | 20,000 | 2 | The same, with logging of elections | 0 |
| 64 | 30,000 | 2 | The same, with that logging | 1,661 |
| 64 | 20,000 | 2 | The same, with a prototype of the fix below | 0 |
| 64 | 30,000 | 2 | The same, with that prototype | 0 |

Both runs with refusals had them after a leaving leader's transfers. In the run with 1,661, the elections that I traced took
one term, but up to 0.6 s. I take that for starved event loops, and found no defect in it. In the run with 811, four
transfers' elections had no winner, and their shards had no leader for 1.3 to 2.2 s.

## An abandoned election

- **Cause.** A transfer's target abandoned its election if a health check found it unfit before the votes came, for
  example for its loop's backlog. It had already deposed the leader, and its voters then waited 1 to 2 election timeouts.
- **Fix.** A candidate finishes its election. `LeadershipPolicy` then makes it hand over, like any unfit leader.
- **Test.** `LeadershipTransferTest`.
- **Cost.** An unfit replica can lead for the time of one more transfer.
- **Not shown.** This fits the run with 811, which had no such logging. In the logged runs it happened only during `down`,
  so the rows with the prototype are no evidence for the fix. A starved cluster can still refuse attempts during a move.
