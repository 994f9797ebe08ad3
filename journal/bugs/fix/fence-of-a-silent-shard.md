# A replaced connection's orders execute on a shard that was down at the takeover

**Open.**

- **Found by** an independent test of FIX (a model), on real processes.
- **Symptom.** A gateway was paused with 12 orders in its socket, and two shards had no majority. The engine logged on at another gateway, and logged out. The shards returned, then the first gateway, and it executed 6 orders.
- **Cause.** A Logon is answered after 0.5 s without a silent shard's fence, and only a connection of that session repeats it.
- **Options, not built.** A Logon that waits for every shard breaks the isolation of a shard's outage. The gateway could keep repeating the fence after the connection's end, which covers all but that gateway's own failure.
- **Test.** `FixShardOutageTest.shouldFenceEarlierConnectionAfterTheLaterOneHasEnded`, expected to fail.
