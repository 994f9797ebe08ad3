# A single process exited as a duplicate after a crash loop and `trust`

**Found by.** An independent test of [the fix for two processes of one node](two-processes-of-one-node.md) (a model).

**Symptom.** A ledger node had restarted 67 times. Four nodes then restarted and were trusted while the fifth was paused, and the first
restarted again. When the fifth resumed, the first exited with `another process runs as node N`.

**Cause.** A replica remembers 64 retired boots of each node, by a sequence that restarts at 0 after `trust`. The fifth node's
older sequences were higher, which looks as if the running boot had been retired and evicted.

**Fix.** The two cases cannot be told apart unless every peer has answered the running boot. In doubt, the replica now starts a new boot
in the same process: it draws an ID, becomes suspect and repeats its handshake. That is as safe as an exit and a restart.

**Tests.** `DuplicateProcessTest.shouldKeepASingleProcessAfterACrashLoopAndATrustedStart` and
`shouldKeepASingleProcessThatOnlyTrustedPeersHaveAdmitted`.

**Cost.** The replica gives up its leadership, and does not vote until its handshake is complete. A real duplicate that was evicted, and that
had missed a peer, displaces the other process instead of exiting.

**Wrong guess.** Starting the sequence at the Raft term orders the two series, but not for a boot that knows no retired boot at all, as in the second test.
