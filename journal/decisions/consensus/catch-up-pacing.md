# Pacing a leader whose follower is behind

## Problem

`fault-test --seed 304 --kinds kill_all --faults 6 --load-rate 300000` missed the 120 s until every
node is up; see [overload-recovery.md](../performance/overload-recovery.md). On 8 cores of a shared machine it failed
again, at its first fault. Those cores decided about 280,000 requests/s, fewer than were offered, so
the clients' backlog stayed at 3 to 4 million and the busiest leaders were never idle.

The earlier guess was that searches for late cancels limit the followers. In a profile, a node's
lookup workers used 16% of a core and its loop 70%, with the cores 96% busy. Matching took 45% of the
loop, `EndedIdCache.addId` 11% and prefetching 10%. A CPU profile does not show waits, so this does not
rule out the searches' latency. But whatever makes a follower faster makes its leader faster too.

**Nothing slowed a leader for one follower.** A follower stops accepting entries at 16 MiB, but the
other two replicas commit without it. If both followers stop, they stay between 8 and 16 MiB behind,
while `up` needs 4 MiB. A follower's weight divides only its own loop, and its leader runs on another node.

## Decision

`CatchUpPacer` adds that feedback. Heartbeat responses already say whether a follower could take over,
so no message changes. A paced leader proposes one window, applies it, and pauses in proportion to the
time taken. A fixed pause would be absorbed by the 250 ms of work that the window holds.

Pacing had been rejected because one slow machine would slow the venue. Two bounds limit that: only a
shard that has been overloaded for 30 s is paced, and after 90 s it gets 30 s at the full rate. A follower
that is over three times slower than its leader therefore still does not catch up.

## Runs

Every run of seed 304, in order, with seconds for each round. "Trading" is the runner's probe, which
can end well after every instrument has decided an order. Other programs shared the disk and the memory, and
the cores too during parts of A and B.

| Build | Trading | All up | Verdict |
|---|---|---|---|
| A: no pacing | under 28 | **over 120** | Failed in round 1 |
| B: half the rate after 15 s | 15, 32, 36, 24, 57 | 34, 32, 36, 66, 74 | Failed: 15 `PROGRESS` violations; those printed were trading after 30 s in round 5 |
| C: half the rate after 30 s, no follower weights | under 26 | **over 120** | Failed in round 1; ended before its check |
| D: a third of the rate after 30 s | 20, 30, 36, 60, 34 | 36, 57, 52, 60, 80 | Failed: 74 results took over 20 s |

D is the product. In its last round the host ran out of memory, and the record has no event for 13 s.
All 74 late results span that gap, but 61 are of one instrument, so pacing may have added to them. The
slowest result before the gap took 16 s. Every instrument accepted an order within 13, 14, 23, 26 and 25 s.
A, B and D violated no other promise.

- **Pacing after 15 s** (B) starts while trading is still resuming, so it now starts after 30 s.
- **A wrong guess:** that pacing makes the follower weights needless. Without them (C), one node's
  followers stayed behind to the end. That is one run, but the weights stay.
- **`ProposalWindow`** was not measured again. It stays, because it bounds a paced round.

## What remains

The first results after `kill_all` came about 5 s after healing in the first round, and 15 to 20 s in the last
two. That was not profiled, and leaves little of the 30 s.

D also **missed the 120 s** in its only run of `--seed 6010 --load-rate 300000`, after a matching node's
disk was wiped. The leaders kept up with about 300,000 requests/s, at a median of 130 to 400 ms. The new
node's lagging replicas fell from 20 to 7, and it downloaded one shard four times. Whether leaders were
paced is unknown, because nothing logs that, and the run was not profiled. In a profile of C,
`FollowerQueue` gave 32% of a lagging node's loop to followers that were already caught up, outside the
apply budget. That is the next suspect.

[flow-control.md](../performance/flow-control.md) replaced this design.
