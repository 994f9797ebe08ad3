# A later day's rejection answered the retry of an archived order

**Found by.** An independent test of the [stored rejections](rejections-after-an-archiving.md) (a model). No release has the bug.

**Symptom.** Day 1 executed an order. Day 2 used its ID with a named day, and then rejected a request with the ID and terms of day 1's order.
After `day archive 1`, the unchanged retry of the executed order got `duplicate_client_order_id`.

**Cause.** The day that a request carries selects the use of its ID, but the stored rejection applied to every request with equal content.

**Fix.** The record holds the earliest day that a rejected request carried. A request with an archived day before that one gets `trading_day_required`.

**Options that lost.** With the day in the key, a retry from a new session, which carries a later day, would lose its rejection. Ignoring the record
for every archived day would lose that of a request which arrived after the close.

**Tests.** `TradingDaysTest.shouldNotApplyTheRejectionOfALaterDayToAnArchivedOrderWithEqualTerms` shows the bug, and
`shouldKeepTheRejectionOfARequestThatCarriesTheArchivedDay` guards the late request.

**Cost.** None. The field of shard snapshot version 7 had repeated a part of its key.
