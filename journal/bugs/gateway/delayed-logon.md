# A logon that a node read late replaced the grace period of a later one

**Found by** an independent test of recent fixes (a model).

**Symptom.** While a shard's preferred leader was paused, a session logged on with a grace period of 1 s and closed, and then logged on
with 20 s. Once that node led again, a disconnect cancelled the orders after 1 s.

**Cause.** A node dated a [repeated logon](repeated-logons.md) by its age, but any other by the time at which it read the frame. The first
logon had waited in the socket for the whole pause. A partition that delays one gateway's frames had the same effect.

**Fix.** Every logon and every ping carries the gateway's monotonic time. `GatewayClock` takes the offset to the node's clock from the
fastest recent ping of the link, so a late frame keeps its true time.

Dating a late frame at the start of the node's pause would need no new field, but cannot order two delayed logons, and misses the partition.

**Tests.** `ControlScenarioTest.shouldKeepTheLatestGracePeriodWhenNodesReadAnEarlierLogonLate` and `GatewayClockTest`.

**Cost.** 8 bytes in each ping and each logon. Two logons can be ordered wrongly if they are closer than the delay of their link's fastest
ping, which on a new link is its first one.
