# `recover` waited for a step that could no longer complete

- **Found by** an independent test of the operator's commands on 20 machines (a model).
- **Symptom.** `recover` failed after 120 s and left shards without a leader. A run that was repeated while the empty replicas downloaded failed after 120 s too.
- **Cause.** The command made one plan, and polled each step until its timeout. A forced leader steps down if it hears no follower for one election timeout, and then nothing leads. In the other case, the forced
  leader did not count as a leader before a majority had its data, so the group still looked lost, and a step for a group without a leader never completed.
- **Fix.** A waiting step checks its premise every second: no leader for the steps of a survivor, and no lost majority for those of a leader. Otherwise the command makes a new plan, with all checks, up to ten times.
  A plan is made only once every forced leader has taken office or given up. `status` says that replicas are copying, instead of advising `recover`.
- **Not chosen.** A forced leader that never steps down would need a second kind of leadership in Raft and its models.
- **Test.** `ForcedLeaderPartitionTest` cuts the survivor off at eight moments, for a shard and for the ledger. Without the check, 10 of its 16 cases fail.
- **Cost.** One round of status requests a second while a step waits. A download that exceeds `--timeout` still ends the command, which can be repeated.
- **A bug of this fix,** found by another independent test (a model): an empty second plan counted as success, but a plan also omits a group of which too few replicas answer. The command now ends only once every group of any
  plan has a leader, and the ledger's rebuild is complete. `shouldNotSucceedWhileAPlannedShardHasNoLeader` failed before that.
