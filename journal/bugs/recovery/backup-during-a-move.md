# `backup` failed while a whole shard moved

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After three `add-node` and `rebalance`, `backup` exited with "the replica of shard-0 on matching-5 has not
reached epoch 2183" until one of the new nodes had downloaded the shard. The shard's voters were healthy.

**Cause.** `BackupWriter` asked only the configured nodes, which are the target of a move. A learner that is still downloading
passes the probe, so each attempt waited for `--timeout`.

**Fix.** Once the topology has changed, each attempt asks the matching nodes for the voters, as `audit` does, and tries those first.
Appending the other matching nodes to the candidates lost: three learners would use three of the five attempts.

**Elsewhere.** `day archive`, the controls and the history commands use `GroupCaller`, which asks every matching node. `status`,
`audit` and `recover` use the voters.

**Test.** `BackupDuringMoveTest.shouldCopyAVoterThatIsLeaving` failed without the fix. `shouldArchiveADay` passed before it too.

**Cost.** After a topology change, a silent matching node delays each attempt by a quarter of `--timeout`. If the copied voter leaves
during the backup, another attempt follows.
