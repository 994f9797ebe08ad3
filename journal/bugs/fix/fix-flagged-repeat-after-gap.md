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

**The end of the Logon's resend.** A review of this fix (a model) found that the resend ended both too late and too early. A repeat between its last message and the
Heartbeat executed again. And a gap fill without the flag ended it, so that the stored requests behind it got yesterday's results. Now a gap fill does not end
it, and a request does if its `TransactTime` and `OrigSendingTime` both follow the `SendingTime` of each earlier message of the resend: the engine cannot have had it in its store.
`shouldNotExecuteFlaggedRepeatThatFollowsResendOfLogon` and `shouldExecuteStoredRequestsBehindGapFill` show the two cases. A first version of these tests did not reach that code,
because an engine without tag 789 sends a ResendRequest first, whose `MsgSeqNum` delimits the resend.

**No fix exists for the rest.** The gateway receives the same bytes at the same times in these two histories, in which day 1 has used the ID `a`:

1. The application creates a new order `a`. The engine stores it, the transmission is lost or does not happen, and the resend sets `PossDupFlag`.
2. The application repeats day 1's order with `PossDupFlag` and new timestamps, and the engine treats it in the same way.

The first must execute (`shouldExecuteRequestsStoredBetweenLogonAndItsAnswer`), and the second must not. Answering `unknown` to both would keep a stored mass cancel from executing.
So a repeat still executes if it is lost in a gap, or was created before the preceding message of the Logon's resend was sent, to within the resolution of `SendingTime`.
`PossResend` has no such limit. `shouldNotExecuteFlaggedRepeatThatIsLostInGap` is expected to fail.
