# A FIX order whose session-level Reject was lost stays unanswered

**Found by** an independent test of FIX (a model), in 2 of 2 orders. A clock stepped by over 120 s with two messages in transit. The first got a Reject (`373=10`) and a Logout.
The order behind it got its Reject after that Logout, which the engine no longer read. The next Logon did not ask for the order, and the resend had a gap fill for the Reject.
Nothing executes, but the order stays pending in the engine.

**Cause.** The stored inbound sequence number stays behind pending requests and unconfirmed application answers only. A session-level Reject uses up the request's
`MsgSeqNum` without a confirmation, so any such Reject that a disconnect loses has this effect.

**Fix.** The save that advances the inbound number also stores the unconfirmed Rejects, and the next connection repeats them. The same holds for the BusinessMessageRejects that QuickFIX/J
creates, and for a Reject that a gap fill covers within one connection. A rejected cancel counts as refused, so a resend cannot execute it.

Holding the inbound number back needs no new format, but lost: a message that causes a Logout would be requested after every Logon. It remains as the overflow beyond 16 stored
Rejects, where each connection still advances by 16.

**Test.** `FixResendTest`.
