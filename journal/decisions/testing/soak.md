# The one-hour soak

[Soak](../../runs/soak.md) has the method and the figures of the second run.

## The third run

One run of `eb77ac5c` with seed 300401281 followed [the manual](../../../docs/performance.md#soak) on 11 AMD EPYC VMs: 8 cores
for each matching node (5 unpinned loops), 2 for each ledger node, 4 for each of two gateways, and 6 for the load. Heaps
were the defaults of `up`, and all traffic crossed user-space tunnels. A matching machine lost 0.35 to 2.1 cores to steal,
as a mean over ten minutes. The manual lacked two steps, which it now has: a package has no `scripts/soak`, and `status`
fails on a node's bundle.

All 540,001,557 requests were verified across 60 faults, and no attempt was refused or unknown. The audit of 511,178,235
fills and 197 replicas found no difference. The lag never exceeded 8 epochs. The percentiles below are medians of eight
phases; the [samples](../../runs/data/soak-eb77ac5c.csv) and the [timeline](../../runs/data/soak-eb77ac5c-timeline.svg) have the rest.

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| Acknowledgement p50/p99 at 100,000/s, ms | 11/39 | 12/41 | 12/51 | 11/44 | 11/38 | 10/41 |
| The same in the bursts | 13/42 | 12/42 | 12/32 | 13/58 | 14/37 | 13/42 |
| Settlement p99 in the bursts, ms | 165 | 176 | 195 | 172 | 159 | 162 |
| Acknowledgement p99 of the worst burst, ms | 58 | 279 | 115 | 397 | 73 | 440 |
| Slowest request, ms | 557 | 586 | 745 | 672 | 651 | 770 |
| Matching node's restart until `up`, s | 6 to 10 | 7 to 15 | 8 to 13 | 8 to 13 | 8 to 25 | 8 to 11 |
| Ledger node's restart until `up`, s | 6 | 4 to 5 | 4 to 6 | 5 to 7 | 5 to 7 | 4 to 7 |
| Largest live heap of `matching-1`, MiB | 1,130 | 1,200 | 1,267 | 1,300 | 1,373 | 1,435 |
| Its largest resident memory, MiB | 8,804 | 8,831 | 8,834 | 8,834 | 8,842 | 8,920 |
| Its history, MiB | 1,381 | 2,849 | 4,322 | 5,803 | 7,285 | 8,765 |

- **Latency.** It does not follow the history. A second's p99 exceeded 250 ms only at the 15 pauses of `matching-1`, and
  the four bursts above 100 ms overlapped or directly followed one. The bursts' median p99 is higher than the second run's
  22 to 36 ms. That run had less steal, and its load shared the gateways' machine, so the two do not compare the code.
- **Memory.** From minute 5, the live heap of `matching-1` grew by 0.72 B per request (least squares), against 2.0 to 2.1 B
  in the second run and a limit of 2 B. The two restarted nodes grew by 0.48 and 0.50 B. Each node has one replica of every
  shard. The growth is mostly in `long` and `byte` arrays. Ledger nodes stayed under 190 MiB, and gateways under 60 MiB.
  The longest collection pause of a matching node, apart from the forced ones, was 86 ms.
- **Rejoin.** The emptied node was `up` after 58 s, with about 8 GiB to copy and 2.8 cores of steal. The second run took
  122 s for 15 GiB.
- **Open: one restart of 25 s.** In minute 46, `matching-2` connected to its peers after 7 s, then ran with no idle CPU
  and restored its first snapshot only 14 s later. It used 114 s of user time, against 27 to 62 s in the other restarts,
  and lost 34 s to steal. It read 655 MiB, as the others did (570 to 703), so the history is an unlikely cause. My guess is
  that the loops ran unoptimized code while the compiler waited for CPUs; the later restarts, whose threads I sampled,
  were not slow. No second's p99 exceeded 60 ms meanwhile.

Times of commands on the final history include the start of their JVM:

| Command | Rows | Seconds | In the second run |
|---|---|---|---|
| `status` | 10 | 0.7 | 1.7 |
| `order query` for the first order, with and without `--instrument` | 1 | 0.9, 0.9 | 1.2, 1.4 |
| `nets` of one early epoch | 13,503 | 0.7 | 1.9 |
| `nets --firm 1` | 5,248 | 1.8 | 3.9 |
| `fills --instrument RV0001` | 44,309 | 1.7 | 3.5 |
| `fills --firm 1` | 4,770 | 39.4, and 34.0 when repeated | 13.6 |
| `audit` | | 116.8 | 116.2 |

`fills --firm` is the one read that became slower. It decodes every event, and most thread dumps of its workers were in the
decoder of packed blocks. But `matching-2` lost about 3.6 of its 8 cores to steal during the repeat, so this run does not
separate the cost of that format from the machine's.

## The second run

| | First, `aba4f02` | Second, `c3fac1b` |
|---|---|---|
| Refused, unknown | 93,113, 469,284 | 0, 0 |
| Bursts with a p99 above 1 s | 22 of 48 | None |
| Median p99 of the bursts in each quarter, ms | 221, 176, 792, 3,482 | 22, 22, 23, 36 |
| Longest stall | 22 s | 1.1 s, at a pause of `matching-1` |
| Rejoin with an empty disk | 196 s | 122 s |

The second run had half the cores, newer code, a limit on writes, and the load on the gateways' machine. It cannot say
which of these helped. It does show that 16 GiB of history slows a burst only a little. I recorded collections and
every socket that backed off or queued over 1 MB, but no stall came to explain. So the first run's stall remains
unproven; client connections no longer crossed the lossy network, which fits the guess below.

The rest of this entry is about the first run.

## Connections

A rehearsal with 256 connections had a p99 of seconds at 100,000/s and did not recover from its
bursts. The first guess, that a wildcard listen address had made `up` start all nodes on the load's
machine, was wrong. That machine received 82,000 packets/s, and its tunnel process used 87% of a core.
With 16 connections, 4 threads instead of 5 and a send interval of 2 ms, it used 40%, and p99 was
about 100 ms.

## Restart time

It barely follows the history: 13 to 18 s in the first quarter, and 13 to 23 s in the last. In one
restart of 12.7 s, about 5 s passed before the node wrote its PID file, and the collector's threads
had used 6.3 s of CPU time by then, presumably to pre-touch the heap. Reading 850 MB and catching up
took about 5 s.

## Slow bursts

22 of 48 bursts had a p99 above 1 s, most of them late. In the last one, the gateways' client sockets
held up to 4 MB each, mostly with congestion windows of 12 to 34 segments, and the load took 10 s
after its last result to receive the rest. The gateways' tunnel interfaces had dropped 530,000 packets
by minute 43, the rehearsal included. That points to the network. But a shard gains a filter for each
33.5M IDs, so a cost of history is not excluded.

A later run at `409ce88` had no network: 200,000/s for 770 s on one 8-core machine, with two shards. They
ended with 2.2 and 3.0 GiB, against an estimated 2 GiB for the soak's busiest. The median of each second's p99, in phases
of 55 s, was 58, 48, 43, 41, 29, 26, 24, 27, 34, 31, 32, 25, 29 and 28 ms. So history does not slow a
steady flow. Once the network delays a burst, late cancels probably amplified that (overload-recovery.md); the soak
was not repeated to confirm it.

## Open: one stall of 22 s

From second 900, about 12% of the requests got almost no results, and the stall outlasted the burst
by 13 s. No request timed out meanwhile, and after the burst the lag stayed at 2 to 3 epochs, so no
shard had stopped. Then the load saw a lag of 222 epochs. This fits one stalled connection, that of
the busiest firms, but no socket state was recorded at the time.

## The rejoin of 196 s

A download fetched 1 MiB, synced it, and only then asked for the next, through two busy event loops. The
busiest shard's log was often compacted before its download ended; in one fault test it was downloaded
six times. Each MiB also allocated several arrays of that size, the likely cause of the 7,117 MiB of
resident memory, which was not measured again.

Reads are now pipelined into one reused buffer, four groups of a loop download at a time instead of two,
and the source keeps the log that follows. These were measured together, on two 8-core machines in
opposite order, with 2.4 to 2.7 GiB to copy under 100,000/s:

| Seconds until `up` | Before | After |
|---|---|---|
| First machine | 35, 33, 37 | 23, 23, 22 |
| Second machine | 44, 44, 44 | 26, 25, 25 |

The download itself fell from 28 to 38 s to 16 to 18 s, about 150 MiB/s, with the machine 89% busy. At that
rate the 8 GiB of a full burst would take a minute there.
