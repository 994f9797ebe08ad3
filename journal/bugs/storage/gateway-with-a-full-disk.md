# A gateway with a full disk could not reach new nodes

**Found by** an independent test of the operator's tools (a model), as a lead.

**Symptom.** After `add-node` and `move`, or after `replace`, a gateway that could not write `cluster.toml` did not reach the new node. The shard kept
another leader, which hides the fault only while one of its replicas is on a node that the gateway knows.

**Cause.** A node learned a revision or a replacement only by writing the file and reading it again.

**Fix.** A gateway also adopts in memory what it cannot write, and repeats the write each second. After a restart it fetches the changes again.
A ledger node still needs the write, because a revision counts only once a majority of them has stored it.

**Test.** `UnwritableTopologyTest.shouldRouteOrdersToNodesThatTheGatewayCannotRecord`.

**Cost.** None.
