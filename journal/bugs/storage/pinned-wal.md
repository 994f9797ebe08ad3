# A replica that pins the write-ahead log

- **Found by** an independent test of storage (a model).
- **Symptom.** During a partition between two matching nodes, a log grew to 1,348 MiB. The node then ran out of heap at every start.
- **Cause.** A replica releases only applied entries, so one entry of unknown commitment pinned all later segments. Recovery kept released entries too.
- **Fix.** The log names the groups that pin segments far beyond its budget, and they append their unreleased entries again, whatever their state. It does so only if that frees twice what it writes; otherwise groups whose entries exceed the budget would rewrite them forever. Recovery frees entries at their release.
- **Tests.** `PinnedLogTest`, `WriteAheadLogTest.shouldNotRecoverReleasedEntriesOfPinnedSegments`. In the original case the logs now ended at 576 to 688 MiB, and all nodes started.
- **Cost.** A stalled replica's entries are written once more for about every 640 MiB of log. No format changes.
