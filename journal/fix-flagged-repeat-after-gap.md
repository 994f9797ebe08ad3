# A flagged FIX repeat that executed after a sequence gap

**Found by** an independent test of FIX (a model), as a lead. [An earlier fix](fix-request-stored-during-logon.md) caused it.

**Symptom.** An application repeated yesterday's order under a new `MsgSeqNum`, with `PossDupFlag` and fresh timestamps. It executed again if
the connection had ever had an inbound gap, also one before its Logon.

**Cause.** After the first gap, the gateway took every flagged message for part of a resend, and dated it by its timestamps.

**Fix.** `PossDupTracker` decides for each message when it arrives. It is part of a resend only if a higher `MsgSeqNum` has arrived before it, or
if it continues the resend for a gap before the Logon. The first message without the flag ends that resend, usually the Heartbeat for the
Logon's TestRequest.

**Tests.** `FixNewDayLogonTest.shouldNotExecuteFlaggedRepeatAfterGap` and `shouldNotExecuteFlaggedRepeatThatRevealsGap`.

**Cost.** None.

**Limit.** If such a repeat is itself lost in a gap, or directly continues the resend for the Logon, it has the same bytes as a new order that the
engine had stored, and executes. `PossResend` has no such limit. `shouldNotExecuteFlaggedRepeatThatIsLostInGap` is expected to fail.
