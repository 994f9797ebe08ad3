# A FIX request from during the Logon got yesterday's result

**Found by** an independent test of FIX (a model), also with QuickFIX for C++.

**Symptom.** An application sent a mass cancel under yesterday's ID while its engine's Logon was unanswered. It got yesterday's report, and
today's orders stayed live. Cancels and orders fared the same.

**Cause.** The engine stores such a message, and sends it with `PossDupFlag` when the gateway finds the gap. With a `MsgSeqNum` above the
Logon's, that flag made the request one of any day.

**Fix.** Once a connection has had a gap, such a request is dated by `TransactTime` and `OrigSendingTime`, as an unflagged one is. A flag
that the gateway cannot have asked for keeps its effect.

**Test.** `FixNewDayLogonTest.shouldExecuteRequestsStoredBetweenLogonAndItsAnswer`.

**Cost.** None.
