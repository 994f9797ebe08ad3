# A delayed and refused Logon cancelled the session's orders at once

- **Found by** an independent test of the clients (a model), on real processes. It was a regression of [the fix for delayed Logons](../gateway/dismissed-sessions.md).
- **Symptom.** After a restart or a restore, a Logon took over 0.3 s and was refused. The session's orders were cancelled right behind the refusal, with half of their 60 s left.
- **Cause.** A delayed Logon counted as a connection, which discarded the running period. Its refusal was reported as "absent for 60 s", and the leader computed the period anew from the last connection's end.
  That end is only in memory, so a restarted node took the false one. The connection also ended a dismissal, which the refusal did not bring back.

**Fix.** Nothing is discarded, so nothing must be reconstructed. The Logon's connection is *provisional* from its own logon: shards hold back a cancellation while it exists, and the period and any dismissal run on.
It becomes a connection only when the Logon is accepted or abandoned. A dismissal also wins over a later refusal, and a Logon that fails because shard 0 did not confirm the list of firms is a dismissal.

| Other option | Why not |
|---|---|
| The leader remembers the deadline that a connection discarded | Another leader lacks it, and the dismissal stays lost |
| Every delayed Logon restarts the period | An engine with wrong sequence numbers would keep its orders live |

**Wrong guess.** The first version marked the session as provisional after opening it. Its logon had been written by then.

**Tests.** In `FixGracePeriodTest`, `shouldNotShortenGracePeriodForDelayedWrongLogonAfterRestart` and `shouldNotEndDismissalForDelayedWrongLogon` fail without the fix.
`shouldRestartGracePeriodForDelayedLogonThatTheGatewayDismisses` passed before too, because the gateway also dismisses the Logon's own connection.

**Cost.** One more message to each matching loop for a delayed Logon.
