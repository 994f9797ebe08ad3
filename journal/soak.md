# The one-hour soak

[docs/soak.md](../docs/soak.md) has the method and the figures of this run, at `aba4f02`.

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

## Open: slow bursts

22 of 48 bursts had a p99 above 1 s, most of them late. In the last one, the gateways' client sockets
held up to 4 MB each, mostly with congestion windows of 12 to 34 segments, and the load took 10 s
after its last result to receive the rest. The gateways' tunnel interfaces had dropped 530,000 packets
by minute 43, the rehearsal included. That points to the network. But a shard gains a filter for each
33.5M IDs, so a cost of history is not excluded. A burst on an empty and on a full cluster, in turn on
one machine, would decide it.

## Open: one stall of 22 s

From second 900, about 12% of the requests got almost no results, and the stall outlasted the burst
by 13 s. No request timed out meanwhile, and after the burst the lag stayed at 2 to 3 epochs, so no
shard had stopped. Then the load saw a lag of 222 epochs. This fits one stalled connection, that of
the busiest firms, but no socket state was recorded at the time.

## Open: memory during a rejoin

The emptied node's resident memory reached 7,117 MiB, while no live heap was measured above 1,801 MiB.
The heap is configured never to shrink. What filled it was not profiled.
