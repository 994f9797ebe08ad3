# Two system tests acted before a node had read its disk

- **Found by** the CI, on an idle machine.
- **Symptom.** `SuccessorTest` timed out, because the successor exited instead of the copy. `RecoveryProcedureTest` got a refusal that called two started ledger nodes down.
- **Cause,** from the logs and by reading. `up` and `replace` of single nodes return once a node listens, which precedes the reading of its disk. The first test stopped the successor before it had opened the
  sync record, so the copy's disk was still current and resumed its announced boot. That may also explain [its earlier timeouts](../consensus/both-processes-exit.md).
- **Fix.** Each test waits for that start. The assertions are unchanged, and every attempt of `recover` must still be refused. That was wrong for `RecoveryProcedureTest`, whose failure was [a bug of `recover`](../recovery/recover-during-a-start.md).
