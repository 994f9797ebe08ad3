# A token rotation executed a refused mass cancel and lost a fill

An independent test of the connectors (a model) rotated a FIX session's token. The gateway asked for all earlier requests, and executed a mass cancel that
it had refused long before. A fill from the time between the connections never arrived. A credential that was issued again with fewer firms lost it too.

**Cause.** The new credential has no stored session, and a Logon with a `MsgSeqNum` above 1 was taken as the continuation of an empty one.

**Fix.** Such a Logon has an unknown past, unless it has `789=1`. No cancel before it is executed, and its reports start at the oldest, with `PossResend`.
An engine whose Logout expects a higher number than the stored one has had unknown connections too, so its earlier cancels are not executed either.

**Tests.** `FixDeliveryTest.shouldSendEveryReportToSessionWithUnknownPast` and `shouldNotExecuteResentMassCancelOfSessionWithUnknownPast`.

**Cost.** A new session whose first Logon failed looks the same, and gets its firms' earlier reports with the flag. An engine that resets its numbers
at the rotation cannot be told from a new session, and needs `7003=OLDEST`.
