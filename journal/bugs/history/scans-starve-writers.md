# One reader's scans kept a burst from catching up

- **Found by** an independent test of the system at its full size (a model).
- **Symptom.** At 3M/s beside `rivanne record`, the rate fell 13 s after a zone's start, and recovered only after the burst. 1.3M to 3.2M requests were refused.
- **Cause.** A client of `record` that knows only the lost gateway resumed from a cursor that was 33 s old. Any client can do that. It started a scan on every shard, in the pool that also writes and merges history, for which matching waits.
- **Fix.** Scans for clients and operators have a pool of their own, which [takes only spare CPU time](../../decisions/consensus/spare-capacity.md).
- **Tests.** `ScanIsolationTest`, `NettyHostTest.shouldRunBackgroundTasksWhileEveryShardHasAScan` and `SpareCapacityExecutorTest`. The simulator stalls the new kind of worker too.
- **Cost.** Twice as many further threads as a node has event loops, and slower scans while the CPUs are saturated.
- **Wrong guess.** The tester suspected the first restored snapshot, which comes at the same time, and the load generator's heap.
