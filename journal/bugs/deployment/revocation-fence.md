# A revoked token could trade after `revoke`

**Found** by a reading of the journal (a model) and an independent test of the gateway (a model). A gateway that
was cut off from the ledger filled 7 of 7 orders over 61 s. Without any fault, queued orders made up to 34,982
fills, the last almost 6 s after `revoke` had returned.

**Cause.** Only the ledger knew of a revocation, and closing a session left its requests in the queues.

**Fix.** `revoke` also sends `RevokeTokens` to every shard. The leader tells each gateway loop, which closes the
sessions and filters their requests out of every batch that it sends or resends. `GatewayFence` waits for each
acknowledgement and for the requests before it, closes links that stay silent for 2 s, and only then proposes the
entry. Later leaders announce the stored tokens before their leadership.

A lease would end every session during a ledger outage. Waiting for every gateway would fail while one is stopped.

**Tests.** `RevocationTest` and `FloodIsolationTest`. The random simulation does not run the fence for revocations.

**Cost.** `revoke` exits with 1 while a shard has no leader. From cluster version 4, a shard snapshot holds the
revoked tokens. Speed was not measured.
