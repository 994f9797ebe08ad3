# A FIX order that executed twice behind a delayed Logon

**Found by** the author of [an earlier fix](fix-requests-before-round-trip.md) (a model), which caused it.

**Symptom.** An engine sent a Logon, an order and a Logout or a burst at once, over a stalled connection. It sent the order again on another
session, where it executed. The first copy arrived after the close, and executed too.

**Cause.** The gateway took the Logon's answer and the engine's next message for a round trip, and dated the order by it.

**Fix.** Only the answer to a TestRequest narrows the creation interval of an order or replace. Cancels keep the assumption, because a lost
mass cancel is worse than a repeated one.

**A wrong guess.** A first fix kept the assumption unless a timestamp proved that the engine had not awaited the answer. After a pause behind the
Logon, or with whole seconds, the delayed messages equal those of an ordinary engine with a slow clock, and the order still executed twice.

**Tests.** `FixNewDayLogonTest.shouldNotExecuteRepeatBehindDelayedLogon` and `shouldNotExecuteRepeatSentAfterPauseBehindDelayedLogon`.
`FixRandomizedCloseTest` runs with skewed gateway clocks again. It excuses a reused ID only within that skew and a round trip of the open, or if
the engine leaves before it has answered any TestRequest.

**Cost.** In a day's first 2 minutes, the order of such an engine under a reused ID gets `unknown` before a Logout, and is not executed
before a disconnect. The same cost before a burst is [fixed](fix-opening-burst.md).

**Still open.** A mass cancel can still repeat in this way. And if a reset follows that disconnect, the order gets no answer, like any
request whose rejection was unconfirmed. Executing it is unsafe, and the final save precedes its result, so an answer would need every pending request
in the session's state. `FixNewDayLogonTest` has an expected failure for each.
