# `recover` did not help a shard that was moving

**Found by.** A simulation that loses two or three disks at each step of a move (a model), and an independent test
(a model) with one empty disk in a moving shard of two replicas.

**Symptom.** In 22 of 150 seeds a shard stayed without a leader. With two of four voters empty, `status` advised
`recover`, which found no group to recover. Separately, `recover` went ahead while a joining replica was down.

**Cause.** Raft halts when the damaged voters can be a majority of the previous membership, but the command
counted them against the current one. It also asked only voters to be running, although a learner can hold entries
that the recovery discards, and would miss the fence.

**Fix.** The command also takes the replicas' own verdict, and refuses while a learner's node is down.

**Test.** `RecoveryDuringMoveTest`.

**Cost.** A dead joining node must be started or replaced before `recover`.
