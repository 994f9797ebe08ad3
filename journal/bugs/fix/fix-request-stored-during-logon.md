# A FIX request from during the Logon got yesterday's result

**Found by** an independent test of FIX (a model), also with QuickFIX for C++.

**Symptom.** An application sent a mass cancel under yesterday's ID while its engine's Logon was unanswered. It got yesterday's report, and
today's orders stayed live. Cancels and orders fared the same.

**Cause.** The engine stores such a message, and sends it with `PossDupFlag` when the gateway finds the gap. With a `MsgSeqNum` above the
Logon's, that flag made the request one of any day.

**Fix.** In a resend that the gateway has asked for, such a request is dated by `TransactTime` and `OrigSendingTime`, as an unflagged one is. Any
other flag keeps its effect. The first version [trusted every flag after a gap](fix-flagged-repeat-after-gap.md).

**Test.** `FixNewDayLogonTest.shouldExecuteRequestsStoredBetweenLogonAndItsAnswer`.

**Cost.** None.
