# `up NODE` timed out for a shard's only replica

**Found by.** An independent test of [the fix for a sole voter's old disk](../consensus/old-disk-of-a-sole-voter.md) (a model), as a lead.

**Symptom.** With the ledger nodes stopped, `up matching-1` waited for its whole timeout and exited with 1. `status` showed the running node
as `down`, and asked the operator to start it.

**Cause.** The node waits until a majority of the ledger nodes has confirmed its revision, and served status requests only afterwards.

**Fix.** It serves them during that wait, as it does while it reads its disk. `status` names the wait.

**Test.** `TopologyPublicationTest.shouldListenWhileASoleReplicaWaitsForTheLedgerNodes`. The symptom was seen with the same commands before the fix.

**Cost.** None. The replicas start no earlier.

**Follow-up.** An independent test of this fix (a model) saw `trust` blame the disk for that wait, after its 2 minutes. The message now refers to `status`. It has no test.
