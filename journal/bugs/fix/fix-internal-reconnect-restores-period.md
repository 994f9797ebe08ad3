# An outdated FIX connection restored its grace period

**Found by** a review of the code (a model). It showed in the simulator, and on real processes whose internal connections were reset.

**Symptom.** A session with a period of 60 s was taken over on another gateway with 100 ms. If the earlier connection then lost its internal
connection to its gateway, a later disconnect cancelled the orders after 60 s. With the periods swapped, it cancelled them too early.

**Cause.** The internal client logs on again before a save shows the takeover, and the shards use the latest logon's period. That needs a stall of
the FIX thread for 3 s, or of the gateway's thread for 2 s, while the other runs. A pause of the whole process or a partition does not cause it.

**Fix.** A FIX session gives its gateway, within the process, the time at which it sent the save that takes the session over. The gateway dates every
logon of the internal client at that time. A later takeover must first load that save, so its time is later.

| Option | Why not |
|---|---|
| A Logout at the loss of the internal connection | It fires cancel-on-disconnect for healthy sessions whose engines reconnect slowly |
| A check of ownership before the logon | The same, whenever the shard that stores the session is down |
| The session's version or age in the logon | It changes the client protocol, and a stalled gateway would read an age late |

**Tests.** `FixDisconnectTest.shouldKeepGracePeriodOfTakeoverWhenEarlierSessionReconnectsInternally` and
`FixGracePeriodTest.shouldKeepGracePeriodOfClosedTakeoverWhenEarlierSessionReconnects`. The first two forms of the latter passed without the fix,
because the takeover's order made the earlier connection save, and so notice the takeover, before its reconnect.

**Cost.** One map entry for each FIX session with cancel-on-disconnect. No format changes. The earlier connection still counts as a connection of the
session until its next save, within about 5 s.
