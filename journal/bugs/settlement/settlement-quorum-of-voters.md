# Settlement counted the configured replicas, not the voters

**Found by.** An independent test of the fix for [settlement on a majority](settlement-on-a-majority.md) (a model).

**Symptom.** After `shards[].replicas` grew from 3 to 4 and one voter crashed, or from 3 to 6 without a fault,
settlement stopped until the joining replicas had the state, and every shard answered `busy`. The fix's test also
showed the reverse: once the ledger had read a change from 3 replicas to 1, one diverged replica of three voters was a quorum.

**Cause.** The quorum size came from the configuration, which is only the target of a membership change.

**Fix.** A matching loop answers each cut with the voters that each of its replicas knows. Nodes with equal reports are
a quorum if they include a majority of the voters that one of them knows. Learners no longer count. The voters are not
part of the seal report, because a shard with a full window sends none. Taking the newest membership of all replicas
was rejected: one isolated replica with an abandoned change could then block the others.

**Tests.** `SettlementFaultTest.shouldSettleOnAMajorityOfTheVotersWhileAJoiningReplicaIsDown` and
`shouldNotSettleOnOneOfThreeVotersWhenOneReplicaIsConfigured`.

**Cost.** Version 4 of the settlement protocol. Each loop sends each ledger node about 10 bytes for each shard every 100 ms.
