# FIX orders of an opening burst that got `unknown`

**Found by** an independent test of FIX (a model). [An earlier fix](fix-order-behind-delayed-logon.md) caused it.

**Symptom.** 10 s after the open, an engine with daily `ClOrdID`s sent 3,000 orders directly after the Logon's answer. All but the last 1,024 got
`unknown: trading_day_required`.

**Cause.** Only the answer to a TestRequest proves that such an order is new. That Heartbeat followed the burst, and only 1,024 requests
could wait for it.

**Fix.** When that many wait for a connection's first round trip, the session stops processing and reads ahead. It shows the held messages to the
`InitiatorClock` in their order until it finds the Heartbeat, and then processes them with the usual back-pressure. The proof is the same as
before. `HeldInput` keeps them as text, up to 4 MiB, with permits that limit each credential. Cancels are still released at 1,024 requests.

**An option that lost.** A longer queue of parsed requests would exceed the limit of unanswered requests, and its release would get `busy`.

**Tests.** `FixNewDayLogonTest.shouldReadHeartbeatBehindBurstWithinMemoryLimit`, and `shouldExecuteBurstAfterReset`, which now requires execution
also of a pipelined burst. `shouldExecuteMassCancelWithinBurstWithoutHeartbeat` checks that the wait loses no cancel. `FixRandomizedCloseTest` no longer
excuses a burst.

**Cost.** Once in a connection, a burst waits up to 2.5 s for an engine that does not answer, and so do the cancels within it. The messages that are
read ahead are parsed twice.

**Limit.** A burst that exceeds that time or memory is dated without the Heartbeat, as before.

**Regression.** An independent test of this fix (a model) found that input which was read ahead counted as silence, so a session with a `HeartBtInt` of 1 was
disconnected. Such input now restarts the timeout. `shouldNotTimeOutSendingInitiatorDuringLookahead` shows it.
