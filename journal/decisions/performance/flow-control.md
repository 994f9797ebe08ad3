# One scheduler, flow control, and snapshots instead of replay

## Problem

On 8 saturated cores at 300,000 requests/s, replicas were still behind 120 s after a fault; see
[catch-up-pacing.md](../consensus/catch-up-pacing.md). Five classes paced a replica by then: `ApplyBatching`,
`ApplyBudget`, `FollowerQueue`, `ProposalWindow` and `CatchUpPacer`. They are in commit `c3fac1b`.

Seed 304 failed again at its second recovery. A profile, and a line with each loop's backlogs every 2 s,
showed three things:

- **The busiest shard's followers stayed 7 to 13 MiB behind.** A follower stops accepting entries at
  16 MiB and starts again at 8, but counts as caught up only at 4. That was the only back pressure
  that depended on the follower's progress.
- **The backlog of a whole loop hardly fell:** from 95 to 49 MiB in 70 s, with two downloads meanwhile.
- **`FollowerQueue` took 39% of the loop, outside the budget,** and the budgeted path 33%. A tick of
  10 ms came every 25 to 80 ms. That was the suspect, but its work was needed; it only made iterations long.

## Decision

| Part | Job |
|---|---|
| `ApplyScheduler` | One budget of 128 KiB for an iteration. The slices and batches of [three-million.md](three-million.md) are unchanged, and a follower that is far behind uses the same queue. |
| `FlowControl` | Followers report what they apply. An overloaded leader proposes one byte for every two of those, until the slowest is within 2 MiB. |
| `SnapshotScheduler`, `SnapshotRequests` | A loop that is over 32 MiB behind replaces its longest replays with downloads, and the source takes a fresh snapshot first. |
| `LeaderSlowStart` | Leaders return to a node at 2.5% of the traffic a second, so the quiet shards come first. |

A leader also keeps the log that a responsive follower still needs, up to 64 MiB, and keeps no extra
interval for one that is down.

## Runs

Seconds until every node was up, for each recovery of `fault-test --load-rate 300000`. Each row is one run,
on 8 cores of a machine whose disk, memory and other cores were busy. Other changes made the gateways and
the load cheaper during this work, so only the first two rows differ in nothing else.

| Build | Seed | All up | Worst trading | Verdict |
|---|---|---|---|---|
| Start | 304, `kill_all` | 45, **over 120** | | Failed |
| A: scheduler and credit | 304, `kill_all` | 28, 30, 25, 22, 25 | 30 | Passed |
| B: A, and a leader's window by its rate | 8006 | 25, 16, 8, **77**, 15, **86**, 16, 23 | 28 | Passed |
| C: B, snapshots instead of replay, slow start | 6010 | 2, 17, 21, 27 | 26 | Failed; see below |
| D: C, leaders keep a quarter, not an eighth | 8000 | 34, 16, 6, 15, 5, 23, 28, 18, 3 | 23 | Passed |

D is the product, and [fault-testing.md](../testing/fault-testing.md#every-interface-on-the-final-code) has its further runs. Run C lost its cores to another job
after 10 faults. A gateway then crashed on a connection that closed while it moved between loops, which is fixed.

Seeds 304 and 8006 did not run again on D, and 7037 and 7041 did not run at all. In seed 7015 every replica had caught up
within 10 s of one healing, but the orders sent at that moment took 54 s to be final. The cause was not looked for.

## Cost

An overloaded shard now drains at the speed of its slowest replica. In D, leaders whose requests had waited
300 ms were sampled 1,471 times. A follower was outside the window and limited the leader in 44 samples, and no
leader waited over 6 s longer than it worked. The effect on throughput was not measured.

## Wrong guesses

- **That `ProposalWindow` gained nothing.** A had a fixed limit of 16 unapplied entries. Twenty cold
  leaders then held several seconds of work ahead of their seals, and settlement reached its limit. A leader now
  keeps what it applied in the last 200 ms. B's lag stayed under 40 epochs, but that seed has no
  `kill_all`, and C reached the limit again after one.
- **That credit would be enough.** In B, a node that had been down for 13 s returned with 146 MiB to
  replay, and gained under 2 MiB a second. Most of its shards were each within the window. And slowing
  some leaders left another one enough time to be no longer overloaded, so its follower fell 15 MiB behind.
  The same run's last recovery, from an old disk, took 23 s: being further behind was faster, because it
  meant a download.
- **That followers need most of a loop.** With seven eighths, 30 cold leaders applied about 200 KiB a second each,
  and requests waited 8 s. The gain of a quarter was not measured alone.

## Not built

- **Credit for a leader that keeps up with its clients.** One slow machine would then slow the venue, and so
  would every restart at the peak while the compiler runs. Such a follower gets snapshots instead.
- **The largest backlog first.** It would bring every replica under 4 MiB sooner, and report a node as
  up whose loop is as far behind as before.
- **A partition in `scripts/interrupt-node`.** `fault-test` cuts links in proxies, which a cluster from `up`
  does not have.

## A restart under load

`scripts/interrupt-node kill matching-1 5` in a burst of `open`, once each. Neither run refused a request, so
neither reproduced the 250,000 refusals at 2.4M/s. Both were without the slow start.

| Build | Cores, rate | Up after the restart | Of that, the JVM's start | Worst p99 of a second: before, while catching up, while leaders return |
|---|---|---|---|---|
| B | 8, 350,000/s | 26 s | 11 s | 97, 210, 162 ms |
| B with snapshots instead of replay | 18, 1.2M/s | 22 s | 7 s | 156, 623, 219 ms |

In the second run the node's three loops were 224 MiB behind after 4 s, and had caught up 8 s later, with
52 downloads. Its leaders had sent all that log in vain, which is why they now drop it. In both runs the
busiest shards were the first to return, within 2 s of the node being ready. The slow start is the answer to
that; its gain and that of dropping the log are not measured.

[lagging-followers.md](../consensus/lagging-followers.md) removed the credit.
