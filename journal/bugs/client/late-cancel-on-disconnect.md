# `enableCancelOnDisconnect` left the session's heartbeats as they were

**Found by** an independent test of reads and order rules (a model).

**Symptom.** A session that called the method and then only listened to its reports was closed with "no message for 3 s", 6 times in 25 s.

**Cause.** The link took its heartbeat interval and its failover rules from the options, once. The method changed only the logon.

**Fix.** Both ways call `ClientSession.startMonitoring`. The FIX gateway uses the method too, so two rules follow: a session that reports a relay's presence opens no second connection,
and one with a single gateway does not count its own delay toward a heartbeat's timeout.

**Test.** `HealthyClientScenarioTest.shouldKeepASubscriberConnectedThatEnablesCancelOnDisconnectLater`.

**Cost.** An idle FIX session with cancel-on-disconnect sends its gateway two heartbeats a second instead of one.
