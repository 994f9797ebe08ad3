# Spinning, pacing and batching on the event loops

The choices on entries in flight, trap limits and pinning were [later reversed](three-million.md).

## Problem

At 1M requests/s the cluster took 24 cores, and at 500,000/s also 24. Loops that batch only what has
arrived spend any spare time on smaller writes: 490,000 to 750,000 packets a second. I guessed that
fewer system calls would free enough cores for 3M/s. They did not: user time, not system time, was
most of a matching loop's cost.

## Options

One run at 1M/s on a quiet machine, with the setting flipped every 7 s. Each row is a single 6 s
sample, so differences under 10% mean little. Spinning and pacing are in commit `7bb16c0`.

| Variant | Ack p50 | Matching cores, user + system | All cores |
|---|---|---|---|
| Two entries in flight per shard | 6.2 to 7.0 ms | 7.2 + 2.2 | 25.0 |
| One entry in flight (all rows below too) | 6.7 to 10 ms | 6.8 + 1.7 | 24.7 |
| Spin for 300 µs before parking | 5.2 to 6.4 ms | 7.2 + 4.1 | 27.4 |
| Pace client writes to a fifth of a loop's time | 6.2 to 8.6 ms | 7.0 + 2.0 | 24.2 |
| Pace all writes | 8.3 to 8.8 ms | 7.2 + 1.5 | 23.3 |
| Pace all writes; followers apply 8 KB at a time | 7.7 to 10 ms | 6.4 + 1.5 | 23.3 |

- **One entry in flight: kept.** It saves a tenth of the matching loops' time, and they bind.
- **Followers apply in batches: kept.** It saved 5 to 10% of user time in three comparisons.
- **Spinning: dropped.** It gains a millisecond or two for three cores that this machine lacks.
- **Pacing: dropped.** At 100,000/s it raised the median from about 2 ms to 5, because a write that
  wakes a halted vCPU is slow and so earns a long delay at every hop.

## Other trials

- **Five matching loops per node instead of four: kept.** With four, the loop that owns the hottest
  instrument was running or runnable all the time at 1M/s while the others idled. Its gain alone is
  not measured. Assigning shards to loops by load is the real fix.
- **Compiling branches that have not run: kept.** The step to the burst takes paths for the first
  time. In one pair of 30 s runs, `-XX:PerMethodTrapLimit=0` took refusals from 479,000 to 0 and p99
  from 6.5 s to 0.5 s, for 8% more time on matching loops. The machine was busy, so this is weak
  evidence.
- **Pinning each loop to a core: not built.** Loops waited for a core while a sixth of the machine
  was idle. Pinned from outside, the median fell from 18 to 12 ms in one run. It needs a machine
  that the cluster owns, and is the cheapest next step for latency. Confining all other threads to
  the remaining six cores, which were busy, made the tail worse.
