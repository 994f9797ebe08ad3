# A superseded process ended the one that had replaced it

- **Found by** an independent test of [the fix for two processes](both-processes-exit.md) (a model), which had caused it.
- **Symptom.** A node's old machine returned from a pause. In 4 of 5 trials the current process exited, and the old one remained at an address that nobody used.
- **Cause.** A superseded replica announced a higher boot at once. That took less time than the three changes of a connection by which a peer sees both processes. It was then the one that the group counted, and dismissed the other.
  The tests had required only that one process remains.
- **Fix.** A superseded replica announces nothing until it has heard its peers for ten election timeouts. Its handshakes go on, so a running rival dismisses it first.
- **Wrong guess.** The first version also counted the time without connections. The process then announced itself just before the dismissal arrived, which `shouldStopOneOfTwoProcessesThatTakeAllPeersInTurn` showed.
- **Test.** `DuplicateProcessTest.shouldStopTheSupersededProcessWhenItReturnsToAllPeers` fails in all five cases without the fix.
- **Cost.** A replica that a dead boot has superseded votes 3.5 s later. A rival that is silent for that long counts as dead, and is then the one that exits.
