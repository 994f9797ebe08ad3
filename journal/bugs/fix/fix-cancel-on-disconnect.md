# FIX cancel-on-disconnect that did not fire, or fired wrongly

An independent test of FIX (a model) kept orders live without a bound by refused Logons. A review of the journal (a
model) found that a session whose input the gateway had paused was timed out.

**Cause.** Each Logon opened a connection with cancel-on-disconnect before it was checked. The heartbeat timeout ran
while the gateway did not read.

**Fix.** Cancel-on-disconnect starts after the takeover. A paused session still reads up to 64 KiB, each message of
which restarts the timeout; beyond that the timeout is suspended.

**Tests.** `FixSequenceTest.shouldCancelOnDisconnectDespiteRefusedLogons`,
`FixLimitsTest.shouldNotTimeOutSessionWhoseInputIsPaused`.

**Cost.** A Logon with cancel-on-disconnect takes one more local reconnect.
