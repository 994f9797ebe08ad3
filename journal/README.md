# Journal

One entry for each key decision: the problem, the options with their numbers, and the wrong guesses.
Start with the [baseline](baseline.md).

- [Audit](audit.md)
- [Baseline](baseline.md)
- [Isolating slow and flooding clients](client-isolation.md)
- [The client's retries and per-session state](client-sessions.md)
- [Repairing corrupt files, and full disks](corruption-repair.md)
- [How deltas reach the ledger, and how the window reopens](delta-collection.md)
- [Recovery from an empty or old disk](disk-loss-recovery.md)
- [CPU time of the load generator and the gateways](edge-cpu.md)
- [Spinning, pacing and batching on the event loops](event-loop-pacing.md)
- [Checking real processes under faults](fault-testing.md)
- [The nodes' garbage collector](garbage-collector.md)
- [Gateway queues and leader tracking](gateway-queues.md)
- [Report streams without gap or repeat](gateway-streams.md)
- [History and duplicate detection](history.md)
- [The load generator and its verifier](load-generator.md)
- [Creating and starting a cluster](local-cluster.md)
- [Model checking](model-checking.md)
- [Where and how fills are netted](netting.md)
- [Order book layout](order-book.md)
- [Running the peers under our method](peer-benchmarks.md)
- [Shape of the Raft core](raft-core.md)
- [Replacing a node, and recovering from a lost majority](replacement-and-lost-majority.md)
- [Hosting Raft groups: log in memory, snapshots by file suffix](replica-hosting.md)
- [From gateway batches to log entries](shard-entries.md)
- [CPU time of the shard state machine](shard-state-machine.md)
- [Deterministic simulation](simulation.md)
- [The one-hour soak](soak.md)
- [System tests and the demo](system-tests.md)
- [Transport and its simulator](transport.md)
- [Recovery while a replica is down](unattended-recovery.md)
- [The shared write-ahead log](write-ahead-log.md)
