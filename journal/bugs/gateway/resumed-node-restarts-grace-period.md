# A resumed node or gateway restarted a running grace period

**Found by** an independent test of the clients (a model).

**Symptom.** A session with a period of 40 s closed while its shard's preferred leader was paused. That node resumed and led again, and
cancelled after 55 s. A gateway that resumed after its client had left turned a period of 10 s into 18 s, and the order traded.

**Cause.** A node took old information for current. It dated a disconnect by its own ticks, which stop in a pause, and took any frame on
a silent link as proof that all its sessions were connected.

**Fix.** A node dates a disconnect by the [gateway's clock](delayed-logon.md). After 3 s without a ping, whichever end was paused, a link's
sessions are unconfirmed. Such a session is not cancelled, but it neither stops nor restarts a running period. It is confirmed by a new
logon, or by the third ping, before which a resumed gateway has had 0.4 s to read its closed sockets.

Dating alone cannot fix the gateway's case, because a gateway knows only when it read a close. A leader that keeps its term through a
pause still starts a whole period, since time without a leader does not count.

**Tests.** `ControlScenarioTest.shouldContinueTheGracePeriodWhenAResumedNodeLeadsAgain` and
`shouldEndTheGracePeriodOnlyIfAResumedGatewayStillHasTheSession`.

**Cost.** A cancellation that is due while the session is unconfirmed waits, for up to 3 s. A client that vanishes without a close during
its gateway's pause needed [another fix](client-vanishes-during-a-pause.md).
