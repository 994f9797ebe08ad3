# Peers that were low on space halted beside one corrupt snapshot

- **Found by** an independent test of [the rule for lost snapshots](lost-snapshot-vote.md) (a model), which had caused it.
- **Symptom.** After a reboot of all three replicas, a shard elected no leader, and `status` advised `recover`. Both followers had almost no free space, and the former leader's snapshot was corrupt.
- **Cause.** A replica whose reserve is exhausted drops entries unless its leader says that they are needed. Without a leader, it also dropped the entries that an election needs.
- **Fix.** That rule applies only to a leader's appends.
- **Test.** `CorruptionRepairTest.shouldPassTheEntriesOfACorruptSnapshotToPeersThatAreLowOnSpace` fails without it.
- **Cost.** Those entries use the reserve.
