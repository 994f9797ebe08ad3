# A new link restored the grace period of an earlier logon

**Found by** an independent test of recent fixes (a model).

**Symptom.** A process with a grace period of 20 s took over a session whose earlier connection, with 1 s, was still open. After a restart of
the matching nodes, its disconnect cancelled the orders within 1 s.

**Cause.** A gateway repeats its sessions on each new link, and a node took each repeat for a new logon. The link that opened last won.

**Fix.** A repeat carries the logon's time by the gateway's [monotonic clock](delayed-logon.md), and a node keeps the most recent logon. Wall clocks would
need no conversion, but a gateway whose clock is behind could then lose even a plain logon.

**Tests.** `ControlScenarioTest.shouldKeepTheLatestGracePeriodWhenNewLinksRepeatAnEarlierLogon`. A later connection that has closed
needed [another fix](closed-later-logon.md).

**Cost.** A time for each session in `PresenceUpdate`.
