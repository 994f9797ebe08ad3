# A replaced connection's orders executed on a shard that was down at the takeover

- **Found by** an independent test of FIX (a model), on real processes.
- **Symptom.** A gateway was paused with 12 orders in its socket, and two shards had no majority. The engine logged on at another gateway, and logged out. The shards returned, then the first gateway, and it executed 6 orders.
- **Cause.** A Logon is answered after 0.5 s without a silent shard's fence, and only a connection of that session repeated it. That repeat also raced with the old gateway.

**Fix.** A closure belongs to the cluster, and not to a connection. Every gateway loop and matching loop remembers the latest 65,536, forwards a new one on all its links, and sends all first on a new link (`ClosedStreams`).
A leader logs those that its shard lacks before its next entry of requests (`ClosureProposer`). So the returning shard learns the closure from any gateway, including the one that holds the orders, and that gateway learns it from any matching node.

A Logon therefore no longer waits for the silent shard once the session's list has 64 streams. It drops the oldest.

| Other option | Why not |
|---|---|
| The new gateway repeats the closure after the connection's end | It can fail, and races with the old gateway |
| The shard that stores the session delivers it | Durable, but it races too. The orders that a closure must stop are in memory, so memory suffices for it. |
| A Logon waits for every shard | One shard's outage would keep a firm from all others |
| A new leader asks the other shards before it admits requests | Delays every failover of the binary protocol |

**What no design can fence.** Let the old gateway and a shard's majority be cut off from all that know of the takeover. To them, this equals an outage of the shard that stores the session, during which the session must keep trading.
To the others, it equals an outage of that shard, during which a Logon must succeed. One of these two promises would have to go. Likewise, a request that the leader has logged before it heard of the closure commits with its log.
In both cases the session gets the reports, and its own requests and queries on that shard follow the fence.

**Still open: eviction.** An independent test of the clients (a model) suspected it, and the simulator shows it. If 65,536 further closures follow while the shard is down and the old gateway is paused, every loop has forgotten the first, and the order executes.
A connection that stays logged on still repeats its closure, in a race with the old gateway. The capacity was 4,096 at first, which one failover of a venue with 40,000 firms exceeds.
`shouldFenceEarlierConnectionAfter40000LaterClosures` passes, and its twin with 65,600 is expected to fail.
The larger capacity only moves the limit. An exact rule must keep a closure until every shard has logged it, which no loop knows today. It was not built.

**Tests.** `FixShardOutageTest.shouldFenceEarlierConnectionAfterTheLaterOneHasEnded`, `shouldFenceEarlierConnectionInAnyOrderOfReturns` (which also kills the new gateway), `shouldLogOnAfterAnyNumberOfTakeoversDuringAnOutage`, and `ClosedStreamsTest`.

**Cost.** About 10 bytes in each direction of each link for a takeover. A shard may log a closure twice. The order path checks one list for each log entry.
The list never shrinks. When it is full, a new link carries 700 KiB in each direction, and a new leader makes 65,536 lookups (both counted, not measured).
A closure takes 136 bytes of heap, so a full list takes 8.5 MiB in each loop, which a matching node counts among its caches. Copying and merging a full list takes 2 to 4 ms of CPU for each link, without its encoding (measured in one process).
