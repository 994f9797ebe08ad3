# The ledger's leader counted a replica that applied no seals

**Found by.** An independent test of settlement (a model).

**Symptom.** One replica of a shard was cut off from its peers, or saved disk space, and the link between the ledger's
leader and a second replica failed. Settlement stopped and every order was `busy`, although four ledger nodes reached
all replicas.

**Cause.** The ledger's connectivity counted the matching nodes that answered, but a seal needs a majority that applies
it. The leader and its followers therefore had equal connectivity.

**Fix.** The answer to each cut and probe has each replica's sealed epoch. A replica counts only while its state machine
runs and it trails no reachable replica by more than 20 epochs, under the [same majority rule](settlement-quorum-of-voters.md)
as seals. The leader hands over after about 4 s, within the window of 10 s.

**Test.** `SettlementFaultTest.shouldHandOverIfLedgerLeaderNeedsAReplicaThatAppliesNoSeals`.

**Cost.** None beyond the larger answer.
