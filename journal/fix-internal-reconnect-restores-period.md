# An outdated FIX connection can restore its grace period

**Found by** a review of the code (a model), and shown only in the simulator.

**Symptom.** A session with a period of 60 s is taken over on another gateway with 100 ms. If the earlier connection then loses its internal
connection to its gateway, a later disconnect cancels the orders after 60 s.

**Cause.** The internal client logs on again before a save shows the takeover, and the shards use the latest logon's period. That needs a stall of
the FIX thread for 3 s, or of the gateway's thread for 2 s, while the other runs. A pause of the whole process or a partition does not cause it.

**Not fixed.** A Logout at that loss would fire cancel-on-disconnect for healthy sessions whose engines reconnect slowly. So would a check of
ownership before the logon, whenever the shard that stores the session is down. A fix needs the session's version in the logon.

**Tests.** `FixDisconnectTest.shouldKeepGracePeriodOfTakeoverWhenEarlierSessionReconnectsInternally` is expected to fail.
`shouldKeepGracePeriodOfTakeoverWhenEarlierGatewayReturns` passes.
