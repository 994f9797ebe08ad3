# A new gateway enforced no order rate

**Found** by an independent test of identities (a model). A gateway that started while shard 0 had no leader
accepted 500 of 500 orders at a limit of 5 a second.

**Cause.** Only shard 0 announced the rates. Also, `firm limit` did not wait for the gateways.

**Fix.** Every leader announces its rates before its leadership, and a request is checked against those of its
shard. The leader answers the command once each gateway loop has acknowledged the notice, or its link is closed.

**Test.** `FloodIsolationTest`; the wait has no test of its own. **Cost.** A silent gateway delays the command by 2
s.
