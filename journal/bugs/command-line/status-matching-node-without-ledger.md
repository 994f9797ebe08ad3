# `status` missed a matching node that was cut off from the ledger

A lead of an independent test (a model). `problems` was empty, because the node's peers relayed the cuts and settlement continued.

**Cause.** Only ledger replicas and [gateways](status-gateway-without-ledger.md) reported their link to the ledger's leader.

**Fix.** A matching node reports that an event loop with shards has had no cut directly from the ledger for 5 s.

**Test.** `MatchingStatusTest`.

**Cost.** Commands that wait for a cluster without problems, such as `up`, wait for this link too.
