# Archiving turned the open day's rejections into `unknown`

**Found by** an independent test of the operator's tools (a model).

**Symptom.** After day 1 was archived, a retry of an order that day 2 had rejected with `cancelled_before_arrival` or
`duplicate_client_order_id` got `trading_day_required`.

**Cause.** Those rejections only show another request under the ID. If that request had reused an ID of day 1, day 1 may have
executed the retried order, and the shard did not know whether it had.

**Fix.** Only two kinds of request can reuse an ID: one that names its day, and a cancel or replace of an ID within the archived
bound. `IdReuseDays` keeps each firm's last day with such a request, and the rejections of later days stand. Tracking starts on
the day after the first batch with the flag `TRACK_ID_REUSE`, so old entries replay unchanged.

**Still open.** For a firm with such a request, and on the day of the upgrade, the answer remains `unknown`. Take two histories
that differ only in whether day 1 executed the retried order, and in which day 2 uses its ID with a named day. After the archiving
the shard holds the same IDs in both, and `rejected` is false in one. Telling them apart needs every archived ID, or a search of
all retained days and a stored result for each request that names its day. I built neither.

**Test.** `TradingDaysTest`: `shouldKeepRejectionsOfTheOpenDayForIdsThatNoArchivedDayHad` and
`shouldNotRejectAnArchivedOrderWhoseIdIsSentAgain`. `shouldKeepARejectionOfTheOpenDayAfterTheFirmHasNamedADay` is expected to
fail.

**Cost.** Shard snapshot version 5, and at most 8 bytes of memory for each firm on a shard.
