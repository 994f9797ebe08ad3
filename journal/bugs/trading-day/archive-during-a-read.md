# An archiving during a read gave wrong answers

**Found by.** Code review, and independent tests of the gateway and of archives (models).

**Symptom.** A subscriber that caught up during `day archive` got 17 of 75 fills and no error. A query by order ID found
no order.

**Cause.** Both tested for the archive only before their asynchronous step. The report scan then continued in the first
retained block.

**Fix.** A page ends where the next report is archived, so the gateway refuses the cursor. A query tests again before it
answers, and drops matches of a day that was archived meanwhile.

**Tests.** `HistoryReaderTest.shouldNotSkipReportsOfADayThatIsArchivedDuringTheScan` and
`MatchingRoleTest.shouldRefuseQueryForOrderThatIsArchivedBeforeTheReadIsConfirmed`.

**Cost.** None.
