# A listener's backlog hid a silent gateway, and delayed other sessions

**Found by** the fix of [a delayed reconnect](slow-listener-delays-reconnect.md) (a model).

**Symptom.** With 20 ms for each of 60,000 past reports, a paused gateway made cancel-on-disconnect fire. So did a killed one, for a
session without a subscription whose `SessionGroup` had another session with such a backlog.

**Cause.** One iteration of the client's loop delivered all that it had read, which took minutes, and ran no timer and no handshake. The
answers to heartbeats also wait behind the backlog, so their absence says nothing.

**Fix.** In a group with a cancel-on-disconnect session, `DeliveryScheduler` gives listeners 100 ms between ticks. The rest of the input
waits in memory, with reading paused, so it is bounded by one read. Backlogs wait for up to 1 s while such a session logs on, because a
handshake takes several iterations. If other input delays a heartbeat's answer by 1 s, `KeepaliveLink` logs the session on a second time.
That connection carries only heartbeats, and fails over like any other. It runs on the same loop, so a hung program still loses its orders.

Treating the late answer as a timeout would reconnect every 2.5 s during a catch-up, and each reconnect can exceed a short grace period.

**A later find.** An independent test of this fix (a model) got `unknown` for accepted orders: timers now ran between slices, while the answers
waited in the backlog. During a backlog, deadlines are now compared with the send time of the last answered heartbeat, which also advances if
the backlog never ends. `shouldTimeOutARequestOnlyIfNoAnswerWaitsBehindTheBacklog` shows it.

Another independent test (a model) still got `unknown`, because answers also wait in the socket, and a loop without a cancel-on-disconnect session has no backlog.
That time now also applies after a tick that followed input and took over 250 ms. It ends after four ticks without such a delay or a backlog, or with the connection.
The cost: a real timeout comes 200 ms later after a delay, and one heartbeat interval plus the listener's lag later while the delays last.
`shouldTimeOutARequestOnlyIfNoAnswerWaitsInTheSocket` shows it.

A later test (a model) got `unknown` on another session of the slow listener's group, because only input of the session's own connection counted. Input of any connection
of the group counts now, so that cost applies to all of its sessions. `shouldNotTimeOutARequestDuringTheSlowReadOfAnotherSession` shows it.

That fix suspended the timeouts of a silent connection while another session's callbacks took over 250 ms: a further test (a model) waited 67 s instead of 16 s. Four ticks
without a frame now show that a link's socket was empty before them, so such a timeout is at most eight slow ticks late.
`shouldTimeOutARequestOfASilentConnectionDuringTheSlowReadsOfAnotherSession` failed without that.

**Open.** A connection that still receives frames while its requests and heartbeats are held is never quiet. Beside a slow session, the next test (a model) got its
timeout after 15 s instead of 3 s. No fix was tried. The earlier fixes stay, because a late `unknown` is better than one for an accepted order. `SlowListenerTest` has an expected failure.

**Tests.** `SlowListenerTest.shouldLeaveASilentGatewayDuringAFrameOfReports`, `shouldKeepTheSessionOnAnotherGatewayUntilTheBacklogHasEnded` and
`shouldReconnectDuringTheBacklogOfAnotherSession`. On real processes, orders stayed live with listeners of 20 and 400 ms, and no report
was lost or repeated. `shouldReconnectWithinTheGracePeriodDuringAFrameOfTrades` now waits for the last trade, which comes in a later slice.

**Cost.** One clock read for each event in such a group; not measured. A session with a backlog uses two of its credential's connections, and
the second logon counts as the session's latest. Requests still go to the silent gateway until its backlog has been delivered.
