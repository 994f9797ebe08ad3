# Journal

One entry for each key decision: the problem, the options with their numbers, and the wrong guesses.
Start with the [baseline](baseline.md).

- [Cuts that outlive their ledger](abandoned-cuts.md)
- [Audit](audit.md)
- [Online backup](backup.md)
- [Where the tail of a burst came from](stalls.md)
- [Polling loops, and the division of 32 CPUs](polling.md)
- [Baseline](baseline.md)
- [Pacing a leader whose follower is behind](catch-up-pacing.md)
- [Isolating slow and flooding clients](client-isolation.md)
- [The client's retries and per-session state](client-sessions.md)
- [Cluster versions and state digests](cluster-versions.md)
- [The start of a short command](command-start.md)
- [Repairing corrupt files, and full disks](corruption-repair.md)
- [Lost snapshots, read errors and the simulated full disk](lost-snapshots-and-read-errors.md)
- [Changing credentials and certificates without a restart](credential-distribution.md)
- [Formulas, unknown columns and bulk exports in CSV](csv-formulas.md)
- [How deltas reach the ledger, and how the window reopens](delta-collection.md)
- [The code against the specifications of what it relies on](dependency-assumptions.md)
- [Design review](design-review.md)
- [Recovery from an empty or old disk](disk-loss-recovery.md)
- [CPU time of the load generator and the gateways](edge-cpu.md)
- [Spinning, pacing and batching on the event loops](event-loop-pacing.md)
- [Checking real processes under faults](fault-testing.md)
- [The check of the rewritten order path](order-path-check.md)
- [Faults on eleven machines](faults-on-machines.md)
- [What the features cost in a burst](feature-costs.md)
- [Fills stored, or recomputed from a retained log](fill-storage.md)
- [CumQty and AvgPx without gateway state](fix-order-totals.md)
- [One status for a FIX order, and the fields that change its meaning](fix-order-status.md)
- [FIX sessions on gateways without durable state](fix-sessions.md)
- [FIX resends after a confirmation, and conformance of the session layer](fix-conformance.md)
- [One scheduler, flow control, and snapshots instead of replay](flow-control.md)
- [A lagging follower no longer slows its leader](lagging-followers.md)
- [The gap after a silent failure](failover-at-peak.md)
- [A gateway that pauses and resumes](silent-gateways.md)
- [The nodes' garbage collector](garbage-collector.md)
- [Log entries without copies](entry-allocation.md)
- [The step to a burst: deoptimization and first uses](deoptimization.md)
- [Overload, silent gateways and the gateway's handlers](gateway-overload.md)
- [Forwarding bytes, and the edge's own tail latency](gateway-forwarding.md)
- [What a cluster serves under overload](overload-capacity.md)
- [Gateway queues and leader tracking](gateway-queues.md)
- [Report streams without gap or repeat](gateway-streams.md)
- [History and duplicate detection](history.md)
- [Rising IDs without index entries, and verdicts in the log](duplicate-verdicts.md)
- [Why a shard with a backlog did not catch up](backlog-recovery.md)
- [Admission for each entry, and references to requests in flight](grouped-admission.md)
- [What an old retry and a storm of retries cost](retry-costs.md)
- [The HTTP API](http-api.md)
- [The ledger's layout, and statements](ledger-layout.md)
- [Where scaling stops](ledger-scaling.md)
- [Balancing event loops and leaders](load-balancing.md)
- [The load generator's cost, stalls and backlog](load-cost.md)
- [The load generator and its verifier](load-generator.md)
- [Creating and starting a cluster](local-cluster.md)
- [A connection for each firm](many-connections.md)
- [Deployment, shared load runs and 192 local nodes](many-processes.md)
- [Market data without a book in the gateway](market-data.md)
- [Mass cancel, cancel-on-disconnect and self-trade prevention](mass-cancel.md)
- [Membership changes that survive old disks](membership-changes.md)
- [Model checking](model-checking.md)
- [Metrics and the dashboard](monitoring.md)
- [Where and how fills are netted](netting.md)
- [Operator controls](operator-controls.md)
- [Order book layout](order-book.md)
- [The tick window, and what else the book could save](tick-window.md)
- [What is left in the book and the decoder](book-roofline.md)
- [Listing live orders](order-list.md)
- [Price bands](price-bands.md)
- [The event log](event-log.md)
- [Recovery on a saturated machine](overload-recovery.md)
- [The rate of socket writes](packet-limits.md)
- [One link for each pair of processes](shared-links.md)
- [Partitions that leave a connected majority](partitions.md)
- [Running the peers under our method](peer-benchmarks.md)
- [Shape of the Raft core](raft-core.md)
- [Replacing a node, and recovering from a lost majority](replacement-and-lost-majority.md)
- [Closing the venue and changing the history after a restore](history-changes.md)
- [Hosting Raft groups: log in memory, snapshots by file suffix](replica-hosting.md)
- [Balancing sessions, and the edge under overload](session-balancing.md)
- [From gateway batches to log entries](shard-entries.md)
- [CPU time of the shard state machine](shard-state-machine.md)
- [Catching up after sessions move](shared-report-scans.md)
- [Deterministic simulation](simulation.md)
- [Packed event blocks](packed-blocks.md)
- [The CPU time of recording history](history-recording.md)
- [The bytes of background writes](background-bytes.md)
- [The time of an event](event-times.md)
- [The one-hour soak](soak.md)
- [Status and the dashboard during outages](status-during-outages.md)
- [System tests and the demo](system-tests.md)
- [From one million requests a second toward three](three-million.md)
- [Closing and archiving a trading day](trading-day.md)
- [Client order IDs across trading days](ids-across-days.md)
- [Five directories and a shorter manual](repository-layout.md)
- [Transport and its simulator](transport.md)
- [Recovery while a replica is down](unattended-recovery.md)
- [The shared write-ahead log](write-ahead-log.md)

## Past runs

Measurements of commits up to release 0.1.0, with the worse runs.

- [Bursts, costs and reads on one machine](runs/performance.md)
- [The burst with the first polling loops](runs/first-polling-loops.md), after release 0.1.0
- [Scaling on separate machines](runs/scaling.md)
- [Comparison with Raft libraries](runs/peers.md)
- [The one-hour soak](runs/soak.md)
- [Component benchmarks](runs/component-benchmarks.md)
- [Fault tests and simulation](runs/fault-tests.md)
- [Costs of operations](runs/operations.md)
