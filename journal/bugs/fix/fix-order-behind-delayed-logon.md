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

## The mass cancel

A mass cancel still repeated in this way, and cancelled the new day's orders.

**Fix.** The session's [stored clock offsets](fix-step-between-connections.md) show that the Logon is later than the engine's clock used to explain. That difference now widens
the interval of a cancel that cannot wait for a round trip. The gateway takes the offset of the last connection that ended over 2 minutes ago, or else the oldest, because
one stall can delay several connections. No request executes that did not execute before.

**Test.** `FixNewDayLogonTest.shouldNotRepeatMassCancelSentAfterPauseBehindDelayedLogon`.

**Cost.** If the engine's clock has fallen back since that connection, or the gateway's is ahead, a cancel within that difference of the open is treated like an order: under a
reused ID, and on a connection that ends before it answers a TestRequest, it gets `unknown` or is not executed.

**No fix exists without a stored offset**, as at a session's first Logon, or if the engine's clock has stepped forward by the delay. A Logon and a mass cancel that were delayed by 6 s
across the open equal those of an engine whose clock is 6 s slow, and which sent them after the open. The engine has left, so no round trip can tell them apart.
`shouldExecuteMassCancelThatEndsConnection` requires the execution of such a request. `shouldNotRepeatMassCancelBehindDelayedFirstLogon` is expected to fail.

## Still open: no answer after a reset

If a reset follows the disconnect, the order gets no answer, like any request whose rejection was unconfirmed. Executing it is unsafe. These options were examined, and not built:

- **The final save lists the unanswered requests**, and the Logon with the reset gets `unknown` for each. That save precedes their results, and a confirmation lags its answer by up to 1 s.
  So accepted and answered requests would get it too, often on the next day, on which an engine with daily IDs takes it for the answer to its new order. A FIX rejection has no field
  for the day, and `RefSeqNum` means nothing after a reset. It also needs a state format that a gateway of the previous release cannot read during an upgrade.
- **A save before each request**, which alone covers a gateway's failure. Without it, the next gateway cannot tell a request that the failed one had read from one that was never sent.
  It adds a commit on the state shard to each order, and stops all trading of a session while that shard is down.

The engine knows which requests lack an answer, and gets their final results with `PossResend`. `shouldAnswerRequestThatWasUndecidedAtDisconnectAfterReset` is expected to fail.
