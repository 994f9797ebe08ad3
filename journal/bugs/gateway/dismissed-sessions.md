# The gateway's own close counted as the client's disconnect

**Found by** an independent test of the clients (a model).

**Symptom.** With one gateway silent, a pause of the matching nodes for 2.5 s cancelled every order on the healthy gateway. And adding 10,000 instruments cancelled up to 515 of 800 orders.

**Cause.** The gateway closed the sessions: once because it reached no shard, and once to bound the size of its announcement. It then refused their logons, or the clients
spent 4 s on the silent gateway. The shards saw only a disconnect.

**Fix.**

- Each retryable session error other than a timeout tells the shards that the session was *dismissed*, also if it refuses a logon with a valid token. They treat it as a connection that has just
  fallen silent: the period starts 3 s after the last dismissal, unless the session logs on.
- A FIX Logon that the venue delays or refuses does the same through a short connection in the session's name (`LogonPresence`). One that proves wrong
  in itself is withdrawn, so an engine with wrong sequence numbers cannot keep its orders live.
- A change of the listing closes no session that can read it. `ListingAnnouncer` sends it in batches, and a waiting session counts as congested, so no report overtakes it.
- A gateway does not count a session as silent while it throttles its input.
- The Java client [tries other gateways meanwhile](../client/silent-gateway-at-failover.md).

| Other option | Why not |
|---|---|
| Keep such sessions on a gateway that reaches no shard | In a real partition their orders are then cancelled, although they could have moved |
| Hold the period for as long as the gateway refuses | A dead client's orders would stay for the whole outage |
| Announce to every session at once | 10,000 instruments times 32,768 sessions are gigabytes of output |

**Tests.** `HealthyClientScenarioTest`, `FixGracePeriodTest`, `LargeListingChangeTest` and `ThrottledSessionTest`. The last case, and that of FIX, were found by reading.

**Cost.** A client that dies at its dismissal keeps its orders 3 s longer. A refused logon with a grace period costs one message to each matching loop.

A FIX engine that then waited for a silent gateway [still lost its orders](../fix/engine-waits-for-a-silent-gateway.md).
