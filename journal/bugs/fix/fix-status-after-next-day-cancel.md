# A filled order whose FIX status was "rejected" after a cancel on the next day

**Found by** an independent record and check of clients (a model).

**Cause.** The cancel used the order's ID up for the new day. Since [an earlier fix](../history/wrong-query-answers.md), a query matches that use, and the gateway reported it as the order's rejection.

**Fix.** For an OrderStatusRequest, a used-up ID yields to an earlier day's order, with `trading_day N` in the `Text`.

**A later find.** An independent test of FIX (a model) saw that this gave yesterday's `filled` to an order that today had rejected as stale. The gateway
records that rejection with a cancel that names itself. Such a use no longer yields, in a status or an OrderCancelReject. Only queries changed.
A test of that fix (a model) found that it checked only the latest use, so a cancel on a third day hid the rejection again.

**Tests.** `FixDayOpenTest.shouldKeepOrderStatusAfterCancelOnNextDay` and `shouldNotGiveEarlierDaysStatusToOrderRejectedAsStale`.

**Cost.** For an ID of an earlier day, one more search, and one for each later cancel that has named it. If an order arrives after such a cancel, the shard records nothing
about it, so the status remains that of the earlier day's order, with its day.
