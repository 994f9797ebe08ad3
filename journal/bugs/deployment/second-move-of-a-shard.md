# The repeat of an interrupted `drain` gave one zone a majority

- **Found by** an independent test of consensus (a model).
- **Symptom.** `drain` of two nodes timed out during a download, and was repeated as the manual says. A shard then had two of three voters in one zone, whose loss stopped the venue.
- **Cause.** `MoveSequencer` plans from the configured placement, and a command waited for the moves only after it had published a revision. The group then had two learners, and exchanged its voters in any order.
- **Fix.** Before every revision, the command reads each shard's voters. No further voter leaves a shard that is still moving; only a node that is joining it can be exchanged.
- **Option that lost.** A plain wait before the first revision: a move to a node that has died could then never be withdrawn.
- **Wrong guess.** The first fix returned a shard to its voters to withdraw a move. An independent test (a model) found that this never ended for a group that was growing, and was refused if those voters violated the zone rule.
- **Tests.** `DrainTargetTest.shouldStartNoSecondMoveOfAShardAfterAnInterruptedOne` and `ZoneRuleTest.shouldExchangeOnlyAJoiningNodeOfAMovingShard`.
- **Cost.** One more status request for each revision, and one more revision after an interruption.
