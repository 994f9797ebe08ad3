# `audit` passed with a matching node down

Found by an independent test of the operator's tools (a model). After the evening's `day archive`, `audit` reported 11 replicas
read and none unchecked, with 9 running.

**Cause.** The client computed the digest of an empty range without a request, and the audit counted that as a read of the replica.

**Fix.** The first request is always sent.

**Test.** `AuditTest.shouldFailWhenAReplicaOfAShardWithoutEventsIsDown`.

**Cost.** One request for each replica of an idle shard.
