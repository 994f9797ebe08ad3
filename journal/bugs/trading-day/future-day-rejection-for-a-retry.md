# A retry got the rejection of another request

**Found by** an independent test of matching (a model).

**Symptom.** An order was filled on day 1, and an equal one that named day 2 was rejected with `trading_day_not_open`. On day 2, the
unchanged retry of the filled order got that rejection.

**Cause.** A retry without a named day carries its session's day, so it matched the table of requests for future days, which the shard
consulted before the history.

**Fix.** Unless the request names its day, a first result in the history comes first, and so does `trading_day_required` after an archiving.

**Test.** `TradingDaysTest.shouldNotGiveARetryTheRejectionOfAnEqualRequestForAFutureDay`.

**Cost.** One more flag in a batch of requests, so that earlier entries replay unchanged.
