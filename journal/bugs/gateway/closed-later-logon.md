# A restart restored the grace period of an earlier connection

**Found by** the fix of [repeated logons](repeated-logons.md) (a model).

**Symptom.** A session had an open connection with a grace period of 1 s. A later one with 20 s logged on to another gateway and closed.
After a restart of the matching nodes, a disconnect cancelled the orders after 1 s.

**Cause.** Only the memory of the matching nodes held the later logon, and a gateway repeats only the logons that it knows.

**Fix.** A matching loop sends a logon that changes the period to each gateway loop with a connection of that session. That loop repeats
it on new links. If the gateway restarts instead, its client logs on again, which is then the latest logon.

**During an outage.** If the later connection came and went while the gateways reached no matching node, no node learned of it, and a period
of 1 s still replaced one of 60 s. A gateway loop now keeps the logon of each closed session until all shards have been reachable for 5 s, and
repeats it on new links. A node uses it only for a session that has another connection. It could otherwise lengthen the running period of a
still later logon, whose gateway has restarted.

**Tests.** `ControlScenarioTest.shouldKeepTheGracePeriodOfAClosedLaterConnectionWhenMatchingNodesRestart` and
`GracePeriodScenarioTest.shouldKeepTheGracePeriodOfALogonThatClosedWhileNoMatchingNodeRan`.

**Cost.** A new message, `LATER_LOGON`, which a session with one period never causes. `PresenceUpdate` has a list of up to 16,384 closed
logons.

**Not covered.** A logon that no matching node has seen is lost if its gateway restarts. Nor does it change the period of a session that has no
connection when the nodes return. `GracePeriodScenarioTest.shouldKeepTheGracePeriodOfALogonWhoseGatewayRestartedWhileNoMatchingNodeRan` and
`shouldKeepTheGracePeriodOfALogonIfAllConnectionsClosedWhileNoMatchingNodeRan` are expected to fail. A fix of both needs each logon in the shards' logs before
it is accepted, which would refuse logons while any shard is down.
