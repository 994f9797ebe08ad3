# A FIX order whose session-level Reject was lost stays unanswered

**Found by** an independent test of FIX (a model), in 2 of 2 orders. A clock stepped by over 120 s with two messages in transit. The first got a Reject (`373=10`) and a Logout.
The order behind it got its Reject after that Logout, which the engine no longer read. The next Logon did not ask for the order, and the resend had a gap fill for the Reject.
Nothing executes, but the order stays pending in the engine.

**Cause.** The stored inbound sequence number stays behind pending requests and unconfirmed application answers only. A session-level Reject uses up the request's
`MsgSeqNum` without a confirmation, so any such Reject that a disconnect loses has this effect.

**Still open.** No fix was tried. One would hold the inbound number back until the Reject is confirmed. It must also keep the resend of a rejected cancel from executing, and
keep a message that causes a Logout from being requested after every Logon.

**Test.** `FixResendTest.shouldAnswerOrderWhoseSessionRejectWasLost` is expected to fail.
