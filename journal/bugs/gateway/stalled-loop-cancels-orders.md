# A stalled loop cancelled the orders of connected sessions

**Found by** an independent test of hot shards (a model).

**Symptom.** While one shard was hot and a sweep stalled another loop of its node, 4 of 8 connected sessions lost their orders, and up to 4 of 40 that had returned within their period.

**Cause.** The hot shard's loop counted ticks without a frame as silence, but the stalled loop had its gateway sockets. A move of a socket also timed out after 1 s of such a stall,
which closed a healthy link.

**Fix.** A tick is silent only if the socket was read in it. For an offloaded socket, a task makes a round trip through its loop (`OffloadableConnection.checkReadProgress`).
The timeout of a move counts such round trips too.

A leader also waits for the first gateway's link before it starts the 3 s in which gateways may connect, and a link that it has closed itself is not silent while no other is open.
Before, a restarted leader that no gateway had reached cancelled every order after 3 s.

A gateway whose link took over 3 s longer than the first [still counted as silent](late-gateway-cancels-orders.md).

**Tests.** `StalledLoopTest`, of whose 10 seeds 4 fail without the fix, `OffloadableConnectionTest` and `HealthyClientScenarioTest`. Random simulations have the fault `LOOP_STALL`, and about a fifth end with `PresenceChecks`.

**Wrong guess.** The first checker had only connected sessions and nodes of at most two loops, and passed 16 of 16 seeds without the fix. It needed more loops, and a session that returns during the stall.

**Cost.** One task in each direction per offloaded socket and 100 ms. While a loop that holds a gateway's socket is stalled, the hot shard's loop cancels nothing.
