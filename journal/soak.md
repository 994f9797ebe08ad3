# The one-hour soak

[Soak](runs/soak.md) has the method and the figures of the second run.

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
