# Archiving turned the open day's rejections into `unknown`

**Found by** an independent test of the operator's tools (a model).

**Symptom.** After day 1 was archived, a retry of an order that day 2 had rejected with `cancelled_before_arrival` or
`duplicate_client_order_id` got `trading_day_required`.

**Cause.** Those rejections only show another request under the ID. If that request had reused an ID of day 1, day 1 may have
executed the retried order, and the shard did not know whether it had.

**Fix.** Only two kinds of request can reuse an ID: one that names its day, and a cancel or replace of an ID within the archived
bound. `IdReuseDays` keeps each firm's last day with such a request, and the rejections of later days stand. Tracking starts on
the day after the first batch with the flag `TRACK_ID_REUSE`, so old entries replay unchanged.

**Second fix.** For a firm with such a request, and on the day of the upgrade, the answer remained `unknown`. The history cannot tell
whether day 1 executed the retried order, but a rejection that was given before the archiving is the request's final result. A batch with the flag
`LASTING_REJECTIONS` now stores those in a `RejectionTable`, until their day is archived. A request that had no such answer stays `unknown`.

**Still open.** The table holds 256 requests of a firm and 16,384 in all, because it is on the heap and in every snapshot. It also lacks the
rejections that a shard without disk space gives outside its log. Refusing further ones as `busy` would withhold their results until an archiving.

**Test.** `TradingDaysTest`: `shouldKeepRejectionsOfTheOpenDayForIdsThatNoArchivedDayHad`, `shouldNotRejectAnArchivedOrderWhoseIdIsSentAgain`,
`shouldKeepARejectionOfTheOpenDayAfterTheFirmHasNamedADay` and `shouldKeepARejectionUntilItsDayIsArchivedIfTheFirmNamesADayAfterIt`.
`shouldKeepAnyNumberOfRejectionsAfterTheFirmHasNamedADay` is expected to fail.

**Cost.** Shard snapshot versions 5 and 7, the table, and at most 8 bytes of memory for each firm on a shard.
