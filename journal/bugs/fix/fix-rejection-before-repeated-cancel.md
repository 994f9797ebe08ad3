# A FIX rejection that stated a cancelled order as live

**Found by** an independent test of FIX (a model).

**Symptom.** A session sent a cancel, a replace of the same order, and the cancel again, before the cancel's report had left. The replace got `order_not_live` with `OrdStatus` New,
and the cancellation followed that.

**Cause.** A report waits for the answers to the requests before its own. The gateway kept one unreported request for each `ClOrdID`, so the repeat replaced the original, and the report
took the repeat's position. If the later request failed, the report had no position, and could overtake earlier answers.

**Fix.** A request keeps a link to the one that it replaces. The report takes the position of the earliest that has not failed, and that one returns if the later one fails.

**Tests.** `FixStatusOrderTest.shouldRejectReplaceAfterReportOfRepeatedCancel` and `shouldRejectReplaceBeforeReportOfCancelWhoseIdIsDuplicated`.

**Cost.** One reference for each pending request.
