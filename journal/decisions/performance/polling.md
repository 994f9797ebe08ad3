# Polling loops, and the division of 32 CPUs

## Problem

At 1M requests/s the median was 5.6 ms, where a skeleton with the same sockets and log needed 3 ms at three times the
rate. A crude trial that polled instead of sleeping halved the median. I expected polling and shorter turns to give a
passing burst near 1.5M/s at once. They did not, and most of this entry is about what I had wrong.

## Method

`open` on idle 32-vCPU machines, for 12 to 42 s. Many settings changed every 3 s within one run, so that they shared its
machine; the others have one run each. The state machine was being rewritten meanwhile, so compare only within a row or
table. "18/4/4" counts the matching, gateway and load loops of the whole machine. Times are p50/p99 in ms. The switches and
drivers are in commit `f38523da`. A third of the runs had 70 to 450 s of steal time, and are marked or left out.

## Polling by itself gains little

| Setting, 12/6/6 at 1.5M/s | Single seconds |
|---|---|
| Sleeping, a write every 60 µs | 5.8/12, 5.6/11, 8.6/18 |
| Polling, the same turns | 5.6/34, 5.3/13, 5.2/12, 5.9/16 |
| Polling, every 15 µs | 5.2/13, 5.1/17 |
| Polling, every 30 µs | 3.5/11, 5.1/17, 5.7/16 |
| Polling, no turns, 8 client writes in an iteration | 5.4/17, 5.7/15 |

That run had 87 s of steal time. At this rate the loops rarely sleep anyway. At 300,000/s, 12/8/6 with polling gave 2.0 to
2.6 ms, against the release's 4.5. A loop polls only while it reads 100 times in 50 ms, so an idle cluster sleeps.

## Where the time went

`/proc/*/task/*/schedstat` showed what no profile did. At 2M/s the loops waited 1.25 cores' worth in run queues, and the
log's writers 1.03 for 0.48 of work, while eight CPUs had no loop. The likely cause is that Linux limits its search for an idle
CPU on a busy machine. So I confined every other thread to the unclaimed CPUs. The loops' wait fell to 0.3 to 0.4 at moderate rates.

**It also made the cluster collapse, at every rate from 2M/s.** The step to a burst needs tens of seconds of the
optimizing compiler's time in ten JVMs. Confined, and at first also niced, its threads got 2 to 4 cores while 15 to 30 more were
runnable, and the loops ran profiling code for ten seconds. Lookups starved in the same way. I needed four rounds to accept
that, because steal time and a regression in the state machine looked the same. Compiler and lookup threads may now use any CPU.
3M/s on 18/4/4 went from 1.8M refused and a p99 of 19.5 s to none and 114 ms.

| Also tried | Result |
|---|---|
| One or two CPUs for the log's writers alone | Only in collapsed runs; it leaves four CPUs for everything else |
| A 100 µs scheduler slice for the log's writers | 4.6/15, 4.1/8, 4.5/10 against 4.4/9, 4.4/9, 4.9/14, 5.2/14; not kept |
| Confining background threads, against not confining them, at 2.4M/s | 5.6 to 8.3 against 5.7 to 8.0 at p50: no gain in latency that I could show |
| Four or eight entries in flight | The wait for a proposal fell from 1.0 to 0.2 ms, but at 1.2M/s the total rose from 7.1 to 7.8; not kept |

Confinement stays for the loops' lower wait, which is weak evidence.

## The sockets' roofline

A gateway loop pays about 10 µs for a write and 5 for a read, with TLS. If it serves N connections of each kind at cost c
with a share u of its time, the best division makes the sum of the four rounds (Σ√(Nc))²/u. A request waits half of it on average.

| Gateway loops | Clients, links of each | Sum of rounds | Measured at 1.2M/s |
|---|---|---|---|
| 4 | 64, 18 | 6.2 ms | 5.2/13 at only 0.8M/s |
| 6 | 43, 15 | 4.0 ms | 4.3/13; single seconds 8 to 11 at p99 |

So the latency at moderate rates is set by the number of gateway loops, and a log sync adds 1 ms on average and 5 ms at p99.
**Wrong guess:** that the skeleton's cap of eight client writes in an iteration would help. With 64 clients on a loop it raised the
median from about 5 to 7 ms, because reads and links then took the time. The release's rule stays, at 35 µs instead of 60;
20 and 35 µs did not differ.

## The layout

| Layout | 1.2M/s | 3M/s for 20 s, trap limits of 1 |
|---|---|---|
| 15/6/5 | 4.9/20 | 2.1M refused; the hottest shard's loop at 99% |
| **18/4/4** | Not run | Nothing refused, 12/96; loops 56 to 80% busy |

I chose the layout that carries the required burst, and it costs 1 to 2 ms at every lower rate. The loop of the hottest shard
stood out because the planner weighed followers only, while one node leads all of a large shard. It now counts that excess;
the gain was not measured alone.

## Why the skeleton promised more

Its stages spin for a fixed wall time. Real code slows down when its neighbors run: an arithmetic loop took 0.5 s alone and
0.5 to 0.86 s on all 32 vCPUs at once, and the state machine takes 0.6 µs alone but 1.2 µs in the cluster. Its budget
of 750 and 450 ns therefore means about 400 and 250 in a benchmark.

## Later

[A later entry](stalls.md) changed the layout, the pace of writes and the confinement. [Shared links](shared-links.md) lost on
loopback. Letting idle polling loops run background work was not tried.
