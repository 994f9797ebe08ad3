# Refusals for an archived day were called rejections

**Found by.** Review of the journal and of loosened checks (models).

**Symptom.** `trading_day_archived` and `trading_day_required` had the status `rejected` although the first attempt may
have traded, and the HTTP guide advised a new ID. A retry with the session's day traded again after an archiving. A
session that had missed the close could not cancel its live orders.

**Cause.** The status followed from the code's range. The shard trusted a session's day in both directions, as proof
that an ID is new and as proof that it is old.

**Fix.** Both reasons keep their codes and have the status `unknown`; HTTP answers 409, and the library does not resend
them. From cluster version 4, a request whose caller names no day is decided by its IDs: it executes if they are above
the archived ones. A cancel that carries an archived day and names an ID that this day may have used stays undecidable,
because it may mean that day's order.

**Tests.** `TradingDaysTest`: `shouldNotRejectRequestThatAnArchivedDayExecuted`,
`shouldNotExecuteArchivedIdAgainWithTheSessionsDay` and `shouldExecuteNewIdsFromSessionThatMissedAnArchivedClose`. The
simulator no longer rewrites these results, or accepts `trading_day_archived` for an undated request.

**Cost.** Java and binary clients with random or restarting IDs must name the day after the first archiving. Client
libraries before 0.3.0 still show both reasons as `rejected`.
