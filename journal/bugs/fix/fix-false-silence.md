# A gateway timed out FIX sessions whose Heartbeats it had not read

**Found by** an independent test of the clients (a model).

**Symptom.** An initiator that read a burst of 30,000 reports at 100 a second was disconnected after 26 s, although it sent Heartbeats.
A gateway's pause of 2.5 s closed 9 of 10 sessions with `HeartBtInt` 1. Cancel-on-disconnect fired in both cases.

**Cause.** The timeout ran while the gateway did not read: because its output was full, or because the overdue tick came first.

**Fix.** Full output now holds input [as pending requests do](fix-cancel-on-disconnect.md): the gateway reads up to 64 KiB, and each
message restarts the timeout. At most 200 ms between two ticks count as silence.

Suspending the timeout while the output is full would keep a dead initiator's orders live. So a first fix still timed out a reader that
had filled the 64 KiB. The gateway now asks the kernel when the socket last received or sent data. Retransmissions do not count, and a
frozen process stops both. Without epoll, the earlier rule remains.

**Tests.** `FixLimitsTest.shouldTimeOutASlowReaderOnlyOnceItIsSilent`, `shouldTimeOutSlowReaderWithFullInputOnlyOnceItsSocketIsIdle` and `FixEngineTest.shouldNotCountItsOwnPauseAsSilence`.
`shouldNotTimeOutSessionWhoseInputIsPaused` shifted the wall clock, which [no longer matters](fix-heartbeats-wall-clock.md), so it now lets
simulated time pass behind a pending reset.

**Cost.** Up to 64 KiB of input for each slow reader. One that has also filled the socket's receive buffer must read enough to open its TCP window
within 2.4 heartbeat intervals.
