# Wrong grace periods of cancel-on-disconnect

**Found by** an independent test of matching (a model) and a review of the journal (a model).

**Symptom.** A session that logged on again with 200 ms instead of 60 s kept its orders for 60 s, and in the other direction lost
them early. Each new leader also started the period again, so repeated leader changes kept a dead session's orders live without a bound.

**Cause.** A shard learned the period only from an order, and only the leader's memory held the elapsed time.

**Fix.** A gateway reports the period with each logon. The replicated table of sessions now holds what remains of each period: the
leader logs the latest logon's period for a connected session, and the remainder for an absent one, once a second and at every tick in
a term's first second. A new leader continues from there, unless its own loop has seen a later disconnect.

Counting on followers alone would need no log entry. But it loses the count at a restart, and a follower that was cut off from a
gateway would cancel a healthy session's orders as soon as it led.

**A later find.** A gateway replaces a link that is silent for 5 s. A node that resumed from a pause took that close for the gateway's
death, and cancelled a connected session's orders if the new link took longer than the period. A test of FIX (a model) saw that in two runs
of three on a loaded machine, and in neither of two before this fix, when an election could restart the period. A node now treats a close
during or just after its own pause as silence, which `PausedLeaderTest` shows.

**Tests.** `ControlScenarioTest.shouldUseTheGracePeriodOfTheLatestLogon` and `shouldContinueTheLatestGracePeriodUnderANewLeader`, and
`MatchingRoleTest.shouldExpireSessionAlthoughLeadersChangeWithinItsGracePeriod`.

**Cost.** A new log entry, about once a second on each shard that has an absent session, and a changed message from gateways. Snapshots
keep their layout.
