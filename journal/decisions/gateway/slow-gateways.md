# Sessions leave a slow gateway

## Problem

A slow matching node gives up its leaders, but a session left its gateway only after a silence. On [separate machines](../../runs/separate-machines.md#where-the-time-goes) the slowest gateway
took 77 to 163 ms for a request where the median one took 18 to 25. One gateway of 24 has 4% of the requests, so it alone decides the p99.

## Options

| Option | Outcome |
|---|---|
| The gateways compare their delays, and a slow one sends its sessions away, as one does that reaches fewer shards | Not built. It would also end the sessions that have no other gateway: FIX, HTTP and firms with one address. And it cannot see the path to a client. |
| The client compares the latency of its requests | Not built. That depends on the session's shards, so a hot or dead shard would move sessions. |
| Two new connections, one to each gateway | Not built. An overloaded gateway answers a quiet connection long before a busy one, and each comparison would cost two handshakes. |
| **The client compares the round trips of heartbeats** | Chosen. All sessions of a loop share the samples, so with many sessions it sends almost nothing more. A single session measures its next gateway on a standby connection. |

`SlowGatewayDetector` has the rule. The time until a session leaves is random, so an overloaded gateway keeps the load that it can serve.

- **A wrong guess: four times as long as the next gateway.** A heartbeat also waited for the client's own turn to write, so a healthy gateway measured over 100 ms, and a slow one needed
  half a second. The clock now starts at the write, and the rule is twice as long and 100 ms more.
- **A wrong guess: that the next gateway is enough.** With 150 to 250 ms added to one of six gateways, and 10,000 connections at 750,000/s, 1,256 of its 1,666 sessions left within 30 s, without an unknown
  attempt. The other 410 kept the p99 at 600 ms. Another gateway had 2 of its 4 cores stolen and gained 66 sessions where the rest gained 270 to 340, so most of those that stayed had it as their next.
  A session now compares with a random gateway in each tick, and skips a next one that is slow too.
- **Found by `SlowNodeTest`:** a session that sends one request at a time never left. Each wait opened a standby connection as for a silence, each answer closed it, and each close restarted the delay
  before a lasting one. A session that needs a standby connection now keeps the one that is open.

## Costs and limits

- A move costs what a return costs: new requests wait for the outstanding results, for up to 1 s, and the shards read the session's recent reports again.
- [At full size](../../runs/write-turns.md#two-slow-gateways), 70% of the sessions left within 11 s and 94% within 31 s, but the p99 stayed at 0.55 s.
- A session that is alone on its loop cannot tell its own backlog from a slow gateway. It may then move for nothing, but each move doubles the time until the next.
- Sessions with cancel-on-disconnect stay, because a reconnect could exceed their grace period. So do all sessions of a gateway that is slower by less than 100 ms, or only on its links to the shards.

`SlowGatewayTest`, `SlowGatewayDetectorTest` and `SlowNodeTest` cover the rule.
