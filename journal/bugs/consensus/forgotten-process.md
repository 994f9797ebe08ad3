# A forgotten process voted with peers that knew no boot of its node

**Found by.** Reading, during the fix of [a forgotten retirement](forgotten-retirement.md) (a model).

**Symptom.** A process was cut off while a copy of it and all other replicas restarted together. It then reached only replicas that had
restarted again or joined since. It and the copy each completed a quorum, and two entries were committed at one index. Shown in tests of
the Raft core only.

**Cause.** A replica learned a node's boot only from that node. Its handshake restored the term and the retired boots, but not the
current boots of nodes that it could not reach. So nobody named the copy to the earlier process, which stayed trusted.

**Fix.** A replica records the boots that voters name for third nodes, and passes them on. It ignores a peer until that peer shows that it
had retired them before its admission. A process that had not starts a new boot, and is suspect. Replicas also repeat their handshakes
after each membership change, since a learner may have been disconnected when the copy started.

**Tests.** In `DuplicateProcessTest`, `shouldKeepAnEntryIfTheEarlierProcessReachesOnlyPeersThatHaveRestartedAgain` and
`shouldKeepAnEntryIfALearnerWasDisconnectedWhenTheLaterProcessStarted` commit conflicting entries without the fix. The first no longer requires
that the copy's side keeps its leader, because the copy is now retired. `ForgottenProcessRun` failed in 16 to 53 of 1,000 seeds for each of
four group shapes before the fix, and in none after it. 300 seeds of the simulation pass. The Spin models do not have the rule.

**Cost.** Raft protocol 6. One round of handshakes for each membership change. Both processes of a node may now exit, and the other replicas may
start new boots, so the group can wait until one process of that node is started again. Without duplicates, 1,600 randomized
runs started 81 new boots in a running process, against 103 before.

**Wrong guesses.** Dropping a reported boot once it is retired is unsafe: its successor may not have been admitted yet, and then
nobody names either. Restarting all other processes in `RandomizedGroupRun` did not find the bug in 600 seeds.

## Regression: a returning learner stopped a shard

**Found by.** An independent test of this fix (a model), on real processes.

**Symptom.** A learner was paused while the three voters restarted together, and one of them then died. When the learner resumed, the other
two started new boots, and the shard had no leader. No process was duplicated.

**Cause.** No admission waits for a learner, so it alone kept the earlier boots, and it named them as reported boots. Admitted voters also
relayed a stale boot to a node that its holder could not reach.

**Fix.** What a learner names starts no new boot. It keeps only the latest voter's report, so it brings no stale report into its promotion.
An admitted voter records reports only from the voters of the membership that promoted it. It needs no others: retired boots are forgotten only in a
restart of all voters, each of which then learns the later boot directly, and later starts and promotions inherit it.

**Tests.** `StaleBootTest`: six cases failed before the fix, and the case with two learners failed with a first version of it, in which a promoted
replica recorded every voter's reports. `DuplicateProcessTest` passes unchanged with 2,000 seeds. The script passes on real processes. The new message
schedule moved the [known halt of two voters](../storage/second-format.md) from seed 694 to seed 169.

**Cost.** The open case below now needs only the handshakes from the promotion on to be lost.

**Limit.** A voter still names a stale boot that it knows directly, as in [the ledger's open case](forgotten-retirement.md). That includes a learner that is
promoted before it reaches that node. A replica that starts or is promoted while those two stay disconnected relays the boot.

## Regression: a returning voter named the boot of a removed node

**Found by.** An independent test of the two fixes above (a model), on real processes.

**Symptom.** A dead voter was replaced, and two voters restarted one at a time. The removed node rejoined while the third voter was paused, and
another voter died. When the paused voter resumed, the rejoined one started a new boot, and the shard had no leader. If the paused voter had
reached the dead boot itself, the shard stopped in builds without reported boots too.

**Cause.** A replica names the boots of removed nodes for as long as it runs, but recorded reports only for members. So a rolling restart erased
the dead boot from two voters, and their admission of the rejoining node did not reveal it.

**Fix.** A replica records reports for every node that a voter names. Restarted and new voters inherit the boot, and the rejoining node retires it
before its admission. That covers both variants.

**Tests.** Both cases of `StaleBootTest.shouldKeepALeaderAfterAVoterReturnsWithTheBootOfARemovedNode` failed before the fix. The script
passes on real processes in both variants, and `DuplicateProcessTest` with 2,000 seeds. The new message schedule adds seed 1556 to the
[known halts of two voters](../storage/second-format.md). That seed passes with the rule for blank replicas disabled.

**Cost.** Handshakes and votes carry up to 8 boot IDs for each removed node until all voters restart together. The format is unchanged.

**Not built.** Dropping the reported boots of a node at its removal. That leaves the boot that a voter reached itself, and by reading it could drop
the only report that exposes a forgotten process after the node has rejoined.

## Open: no leader while peers reach different processes

After two restarted ledger nodes have reached a forgotten process, and two others its copy, the ledger has no leader. It elects one once all
reach the same process. An independent review (a model) found that the safety test of this case passed with no leader at all, so that test now requires
one after the repair. `shouldKeepALeaderAfterRestartedPeersReachAForgottenProcess` is expected to fail.

## Open: a move during which only handshakes are lost

A membership change does not wait for those handshakes. If all of them between a new voter and its peers are lost while the
heartbeats of the move arrive, that voter still accepts the earlier process. Both use one TCP connection.
`shouldKeepAnEntryIfALearnerReceivesHeartbeatsButNoHandshakesDuringAMove` is expected to fail.

| Not built | Why |
|---|---|
| Promote a learner only after it has named the leader's boots | With five voters, the leader need not be in the quorum that admitted the copy. |
| Put the boots into every message that carries a membership | Tombstones would have to store them, and acknowledgements to carry them back. |
