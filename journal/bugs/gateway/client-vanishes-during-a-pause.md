# A resumed gateway restarted the grace period of a client that had vanished

**Found by** the fix of [a resumed node](resumed-node-restarts-grace-period.md) (a model).

**Symptom.** A client with a period of 20 s fell silent, without a close, while its gateway was paused for 15 s. Its order was due after
23 s, and still live after 31 s.

**Cause.** The third ping after a gap confirmed every session that the gateway had not closed. But a gateway counts a client's silence only
while it runs, so it closed this one 3 s later, and that started a whole period.

**Fix.** A gateway loop that finds over 2 s between its ticks reports its sessions as unconfirmed, also on new links. Pings do not confirm
those. The gateway does, at the client's first frame or close that comes over 0.4 s after the pause, since earlier input can be old.

Confirming after 3 s of pings would need no new message. But a live client that left within those 3 s would get only the rest of the old period.

**Tests.** `GracePeriodScenarioTest.shouldContinueTheGracePeriodOfAClientThatVanishedWhileItsGatewayWasPaused` and
`shouldStartAWholePeriodIfAClientClosesAfterItsGatewayHasResumed`.

**Cost.** A list at the end of `PresenceUpdate`. A cancellation that falls due after the pause waits until the gateway has heard from the
client or closed its connection, for up to 3.5 s.

**Regression.** An independent test of this fix (a model) killed the gateway 0.8 s after its resume. Idle sessions had sent no heartbeat
yet, so the period from the pause continued, and their orders were cancelled during a timely failover. The same happened if the gateway
fell silent again or closed the session in a shutdown. Now a link that closes or falls silent starts a whole period for each session that awaits the
gateway's event, and the gateway confirms a session at every close other than its idle timeout. So a client that did vanish gets a
second period if its gateway fails within 3.5 s after resuming. The test is `shouldStartAWholePeriodIfAResumedGatewayFailsBeforeTheNextHeartbeat`.

**Not covered.** A close that the gateway reads within 0.4 s after its pause counts as one during the pause. A FIX session is connected through the gateway's own client, whose heartbeats confirm it. The period of a FIX engine that
vanishes during a pause therefore starts again when the gateway detects its silence. Leaving the session unconfirmed until the engine's next
message would instead give no grace period to an engine that vanishes after the resume and before that message.
`FixGracePeriodTest.shouldContinueGracePeriodOfEngineThatVanishedWhileGatewayWasPaused` and
`GracePeriodScenarioTest.shouldContinueTheGracePeriodOfAVanishedClientIfItsResumedGatewayFails` are expected to fail.

**No fix exists for the second period.** Let a gateway's machine freeze for 10 s, resume, and fail 1 s later. A live client's heartbeats are then still waiting for their retransmission, and an idle FIX engine has sent none.
The gateway and its kernel have received exactly what they would have from a client that vanished at the freeze, so neither input in the socket nor the kernel's time of the last segment separates the two.
Continuing the period cancels the live client's orders during its failover, which is the regression above. A late cancellation is the smaller harm.
