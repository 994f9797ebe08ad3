# A slow listener's backlog delayed the reconnect beyond the grace period

**Found by** an independent test of the clients (a model).

**Symptom.** A rolling restart of the gateways cancelled the orders of a Java client whose listener took 20 ms for each past report.

**Cause.** The gateway's notice and its close waited behind the buffered reports. A failed [heartbeat](slow-listener-heartbeats.md) did
close the connection, but the client first delivered the rest of the current frame.

**Fix.** While its loop is late, a cancel-on-disconnect session writes a heartbeat every 100 ms between its events. Once a write fails,
it leaves the frame and reconnects. Reports resume from the cursor, and unanswered requests are sent again. Market data has a position
only for a whole frame, so the client keeps the rest, and delivers it before the next one.

**Tests.** `SlowListenerTest.shouldReconnectWithinTheGracePeriodDuringAFrameOfReports` and `...OfTrades`.

**Cost.** One clock read for each event of a cancel-on-disconnect session; not measured.

A silent gateway, and the backlog of another session, needed [another fix](backlog-hides-silent-gateway.md).
