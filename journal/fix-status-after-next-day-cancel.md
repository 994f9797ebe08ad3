# A filled order whose FIX status was "rejected" after a cancel on the next day

**Found by** an independent record and check of clients (a model).

**Cause.** The cancel used the order's ID up for the new day. Since [an earlier fix](wrong-query-answers.md), a query matches that use, and the gateway reported it as the order's rejection.

**Fix.** For an OrderStatusRequest, a used-up ID yields to an earlier day's order, with `trading_day N` in the `Text`.

**Test.** `FixDayOpenTest.shouldKeepOrderStatusAfterCancelOnNextDay`.

**Cost.** If today's order under that ID was rejected as stale, the status is also that of the earlier day's order, with its day.
