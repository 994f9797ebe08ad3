# `status` blamed the network for an unfinished recovery

- **Found by** an independent test of the operator's commands (a model).
- **Symptom.** After an interrupted `recover` of the ledger, `status` said that every node `cannot reach the leader of the ledger`, and did not name the remedy.
- **Cause.** A ledger that is being rebuilt answers no other node, and its status did not tell.
- **Fix.** Such a replica reports the phase `REBUILD`. `status` then asks for `recover`, and omits the nodes' complaints.
- **Test.** `LedgerRebuildTest.shouldServeNobodyAfterAnInterruptionAndContinueInTheNextRun` fails without it.
- **Cost.** None.
