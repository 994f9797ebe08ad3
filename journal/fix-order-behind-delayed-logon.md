# A FIX order that executed twice behind a delayed Logon

**Found by** the author of [an earlier fix](fix-requests-before-round-trip.md) (a model), which caused it.

**Symptom.** An engine sent a Logon, an order and a Logout or a burst at once, over a stalled connection. It sent the order again on another
session, where it executed. The first copy arrived after the close, and executed too.

**Cause.** The gateway assumed that an order which is newer than the Logon has no earlier copy, and dated it by the Logon's arrival.

**Fix.** If any message's timestamp proves that the engine did not await the Logon's answer, that exchange does not narrow the creation interval
of an order or replace. Cancels keep the assumption, because a lost mass cancel is worse than a repeated one.

**Test.** `FixNewDayLogonTest.shouldNotExecuteRepeatBehindDelayedLogon`.

**Cost.** In a day's first 2 minutes, such an engine's order under a reused ID gets `unknown` before a Logout or a burst, and is not executed before a disconnect.
`shouldExecuteBurstAfterReset` and `FixRandomizedCloseTest` required its execution, although it has the same bytes as the repeat. The first now requires `unknown`,
and the second accepts that. Their checks of an engine that awaits the answer are unchanged.

**Still open.** If the engine pauses after its Logon for longer than the gateway takes to answer one, or has whole-second timestamps, the delayed messages can equal those of
an ordinary engine with a slow clock. `shouldNotExecuteRepeatSentAfterPauseBehindDelayedLogon` is expected to fail.
