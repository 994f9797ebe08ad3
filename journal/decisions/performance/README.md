# Decisions: latency, throughput and the transport

- [Baseline](baseline.md)
- [When a follower applies, and which commits it is told](commit-notices.md)
- [Measuring the cost of each stage](cost-of-each-stage.md)
- [The step to a burst: deoptimization and first uses](deoptimization.md)
- [The step to a burst starved the writers of history](compiler-backlog.md)
- [CPU time of the load generator and the gateways](edge-cpu.md)
- [The load generator, the client library and the gateway, step by step](edge-steps.md)
- [Log entries without copies](entry-allocation.md)
- [Spinning, pacing and batching on the event loops](event-loop-pacing.md)
- [One scheduler, flow control, and snapshots instead of replay](flow-control.md)
- [The nodes' garbage collector](garbage-collector.md)
- [A leader is hot if its admission is](hot-admission.md)
- [Buffers that survive a collection](surviving-buffers.md)
- [Balancing event loops and leaders](load-balancing.md)
- [One shard at a million requests a second](hot-shard.md)
- [Preparing a hot leader's entries on other loops](entry-drafts.md)
- [What a cluster serves under overload](overload-capacity.md)
- [Why a backlog lowered the served rate](overload-backlogs.md)
- [Recovery on a saturated machine](overload-recovery.md)
- [The rate of socket writes](packet-limits.md)
- [Running the peers under our method](peer-benchmarks.md)
- [Polling loops, and the division of 32 CPUs](polling.md)
- [One link for each pair of processes](shared-links.md)
- [Turns that follow the path and the connection](adaptive-turns.md)
- [Where the tail of a burst came from](stalls.md)
- [What a write and a read cost, and how many to make](system-calls.md)
- [From one million requests a second toward three](three-million.md)
- [Transport and its simulator](transport.md)
