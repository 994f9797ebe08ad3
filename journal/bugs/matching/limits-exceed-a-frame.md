# Individual limits of many firms exceeded a frame, and ended each leader

**Found by.** An independent test of credit limits (a model), at release 0.4.0.

**Symptom.** With 300,000 firms whose neighbors had other credit limits, a command committed, and each leader that tried to answer exited, also after a restart.

**Cause.** Every answer to a control request has all of a shard's limits, and nothing bounded them. An exception while a frame was encoded was fatal to the process.

**Fix.** A frame that is too long now closes only its connection, in the transport, and so for every service. So does any other exception in the encoder of an answer that `Requester` or `SerialResponder` sends.
A leader rejects a command that would make the firms' controls and credit limits together grow beyond 4 MiB. That check changes no entry's effect, and is exact, because a command applies only to the revision that it names.
A count's changes of caps and its answers to requests are each limited to 32,768 rows, which keeps it within a log entry.

**Test.** `NodeConnectionTest.shouldCloseOnlyTheConnectionWhoseAnswerExceedsAFrame`, `shouldCloseOnlyTheConnectionWhoseAnswerCannotBeEncoded` and `CreditScenarioTest.shouldRejectLimitsThatWouldNotFitInAFrame` failed before.
The simulator's connections still throw, so that a run which produces such a frame fails.

**Cost.** A leader encodes the limits once more for each command that changes them. A cluster whose limits already exceed a frame keeps running, but its controls cannot be read or changed.
