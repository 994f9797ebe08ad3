# Open: a single process exits as a duplicate after a crash loop and `trust`

**Found by.** An independent test of [the fix for two processes of one node](two-processes-of-one-node.md) (a model).

**Symptom.** A ledger node had restarted 67 times. Four nodes then restarted and were trusted while the fifth was paused, and the first
restarted again. When the fifth resumed, the first exited with `another process runs as node N`.

**Cause.** A replica remembers 64 retired boots of each node, by a sequence that restarts at 0 after `trust`. The fifth node's
older sequences were higher, which looks as if the running boot had been retired and evicted.

**Why it is open.** Starting the sequence at the Raft term would order the two series here. But a successor with an old disk can have the
lower term, and a process that really was evicted would then keep voting. That was reasoned, not built. A needless exit costs one restart, and
a missed one can lose an order.

**Test.** `DuplicateProcessTest.shouldKeepASingleProcessAfterACrashLoopAndATrustedStart` is expected to fail.
