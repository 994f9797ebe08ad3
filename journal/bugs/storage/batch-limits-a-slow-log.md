# A log with syncs of 50 ms could not follow the burst

- **Found by** a measurement of faults at 3M/s (a model).
- **Symptom.** With one matching node dead and a second one's syncs 50 ms longer, the cluster fell 38 s behind and refused 468,197 requests.
- **Cause.** One write of the log held at most 1 MiB, which allowed 20 MB/s of the burst's 36. The queue then outlasted the election timeout, so the node also gave all its leaders to the last healthy one.
- **Fix.** A write holds 4 MiB, and needs one system call.
- **Tests.** `WriteAheadLogTest.shouldCommitATenthOfASecondOfTheBurstInOneWrite` and `LocalDirectoryTest.shouldWriteThroughMoreThanItsBuffersHold`.
- **Cost.** Up to 20 MiB of buffers in a node that has had such a backlog. Syncs of over 110 ms still cannot follow 3M/s.
- **Wrong guess.** That the transfer of the leaders was [the cause](../../decisions/consensus/restart-at-peak.md#slow-syncs).
