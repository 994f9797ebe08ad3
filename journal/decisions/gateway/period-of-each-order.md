# Each order keeps its grace period, and a node's delay does not count

**Problem 1.** A session had the period of its latest logon. That fact lived in the memory of gateways and matching loops, so several fixes
([1](../../bugs/gateway/grace-periods.md), [2](../../bugs/gateway/closed-later-logon.md), [3](../../bugs/gateway/delayed-logon.md)) still left two
faults that restored an earlier period.

| Option | Verdict |
|---|---|
| Log each logon in every shard | Exact, but refuses logons while any shard is down |
| The period of the session's latest order on the shard | Exact, but a new order silently changes the protection of older ones |
| The period in the order's own record | Chosen. The log already had it. |

An order stores the ID of an *owner*, a hash of its session and period, where it stored the session's ID. So it is no larger. `LATER_LOGON`,
the closed logons and the FIX session's logon times are deleted. An order from cluster version 4 keeps the period that its shard had last logged.

**Problem 2.** On a machine with a load average of about 60, an open FIX session lost its order after all matching nodes had been paused for 6 s.
No log of that run exists. The simulator showed the first and last of these ways in which a node's own delay counted, and reading showed the second:

| Way | Rule |
|---|---|
| The gateway closed the unanswered link after 5 s. The node took that for silence, so a slow handshake used up 3 s and the period. | The gateway keeps the old connection, with pings and presence, until the new one has answered twice |
| A ping or a logon waited behind a link's backlog while ticks passed | Any frame ends a silence. An expiry waits for a barrier's echo on each link, or for a tick in which the link was empty. |
| A restarted node led before a gateway had reconnected | A loop expires nothing in its first 3 s, as if every gateway had just fallen silent |

**Wrong guess.** A series of pauses that are each too short for the node to notice cancelled nothing in the old code, because the node answers
a ping between them.

**Rejected.** A longer allowance after a pause only moves the limit. Dating frames by the gateway's clock, instead of the barrier, fails on a link
whose first ping is itself read late. A separate connection for presence needs the same replacement after a partition.

**What remains.** A gateway that needs over 3 s of the node's running time to connect, after the node has restarted or has itself closed the link, counts as silent.
The node cannot tell it from a dead one.

**Cost.** One round trip to the gateways before an expiry, and one store for each frame. Not measured.

**Tests.** `GracePeriodScenarioTest`, `PausedLeaderTest` and `SessionTableTest`.
