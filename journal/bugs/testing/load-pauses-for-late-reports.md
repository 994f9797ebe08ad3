# `load` paused for seconds when one session's reports were late

- **Found by** a measurement on separate machines (a model).
- **Symptom.** All threads of the generator stopped for 4.9 to 6.0 s, and then sent that backlog at once.
- **Cause.** An event loop forgets an ended order only once all its sessions have the reports up to it. Its table had space for 0.6 s of requests. Doubling it filled the old generation, and the heap grew inside a full collection.
- **Fix.** The tables start with space for reports that are 10 s late, which is the venue's limit, within a quarter of the maximum heap. The backlog of unanswered requests keeps its bound, so an overload is the same workload as before.
- **Test.** `TrafficPlanTest.shouldSizeTheRequestTablesForLateReportsWithinAQuarterOfTheHeap`.
- **Cost.** 2.5 GiB instead of 0.6 at 3M/s.
- **Rejected.** A table of pages that split one at a time: the heap would still grow in a pause.
- **Still open.** Reports that are later still, or a higher rate, cause the pause.
