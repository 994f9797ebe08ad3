# A restart restored the grace period of an earlier connection

**Found by** the fix of [repeated logons](repeated-logons.md) (a model).

**Symptom.** A session had an open connection with a grace period of 1 s. A later one with 20 s logged on to another gateway and closed.
After a restart of the matching nodes, a disconnect cancelled the orders after 1 s.

**Cause.** Only the memory of the matching nodes held the later logon, and a gateway repeats only the logons that it knows.

**Fix.** A matching loop sends a logon that changes the period to each gateway loop with a connection of that session. That loop repeats
it on new links. If the gateway restarts instead, its client logs on again, which is then the latest logon.

**Test.** `ControlScenarioTest.shouldKeepTheGracePeriodOfAClosedLaterConnectionWhenMatchingNodesRestart`.

**Cost.** A new message, `LATER_LOGON`, which a session with one period never causes. A gateway still misses the later logon if it
reaches no matching node from then until their restart.
