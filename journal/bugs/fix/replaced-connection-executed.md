# A replaced FIX connection executed an order

An independent test of FIX (a model) paused a gateway with an order in its socket. The engine reset its numbers at another gateway, sent a mass cancel,
and was told 40 s later that the order was unknown. Then the first gateway resumed, and the order traded. The manual admitted such executions for 5 s.

**Cause.** A connection learned of a takeover only from its next save, and no shard knew of it.

**Fix.** Each save lists the request streams that may still be in transit. After its takeover, a connection closes the listed streams on every shard, with
a log entry that moves the stream to the highest sequence, so the existing check of the send order refuses the rest. It sends a shard no request or
lookup before that. A stream stays listed, for the shards that were down, until some later connection has closed it there. A connection whose requests
all have known results removes its own stream in its final save, so an ordinary reconnect costs nothing.

**Options that lost.** A check of ownership before each request is a timer: the pause can follow the check. One stream for all connections, with
rising sequences, would lock a session out after a recovery had set its stored number back. Answering the Logon only after every shard has closed the
stream would keep a firm from 63 shards during the outage of one.

**Tests.** `FixTakeoverTest`, and `FixShardOutageTest.shouldFenceEarlierConnectionOnShardThatWasDownAtTheTakeover`.

**Cost.** One log entry on each shard after a failure or a takeover, and up to 0.5 s for that Logon while a shard is silent. The list holds 64 streams; a
further Logon waited for the shard that was down, until [closures were forwarded](fence-of-a-silent-shard.md). A shard remembers 131,072 streams, and forgets a closed one like any idle one.
