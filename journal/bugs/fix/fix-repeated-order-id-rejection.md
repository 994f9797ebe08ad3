# A repeated FIX replace with a wrong `OrderID`

A review of the journal (a model) suspected that a repeat of such a cancel or replace was rejected as a duplicate. In
the simulator it was not, because [the cancel that uses the ID up](fix-stale-rejection-id.md) names itself, and has no
ID of the gateway's. But a replace with a resend flag got `cancelled_before_arrival` instead of its first rejection.

**Cause.** A shard stores only that the ID is used up, and the gateway checked no `OrderID` of a resent replace.

**Fix.** If the shard says that the ID of such a replace is used up, the gateway repeats the check.

**Tests.** `FixRepeatTest.shouldRepeatRejectionOfWrongOrderId`.

**Cost.** One more query. If the check passes meanwhile, the repeat is still rejected, but as `cancelled_before_arrival`.

## An order of a closed day

**Found by** an independent test of FIX (a model). A cancel or replace whose `OrderID` named an expired order got `order_not_live`, and its repeat with `PossResend` got `cancelled_before_arrival`.

**Cause.** The check of a flagged request allowed an order of any day, because its original may have preceded the close. It still did when the shard had said that the ID was used up, and a cancel was not checked again at all.

**Fix.** Both are checked again, against the day that used the ID up, or the request's own day if that is earlier.

**Tests.** `FixRepeatTest.shouldRepeatRejectionOfOrderIdOfClosedDay`. `shouldRepeatStaleRejectionOfReplaceWithOrderIdAfterClose` checks that the close changes no earlier rejection.

**Cost.** One more query for such a cancel.

The same test found that a repeat got another rejection once the next day had reused `OrigClOrdID`. The repeated check now reads the order that had the ID on that same day.
`shouldRepeatRejectionOfOrderIdAfterReuseOfOriginalId` shows it.

**Still open.** Once the order's day is archived, the check cannot be repeated, and the repeat gets `unknown_order`. It is still a rejection, and nothing executes. A fix needs the cause in the
shard's history, and so a new request and history format. `shouldRepeatRejectionOfOrderIdAfterItsDayIsArchived` is expected to fail.

## A later day's order in the repeated rejection

**Found by** an independent test of FIX (a model). Once the next day had reused `OrigClOrdID`, the repeat of a cancel or replace that the shard had rejected stated the later, live order. If no order had
that ID at first, the repeat also got `cancelled_before_arrival` instead of `unknown_order`.

**Cause.** Only a used-up ID limited the lookup to the day of the first result. And a lookup returns the later order if no earlier one had the ID, which the repeated check counted as stale.

**Fix.** Every stored rejection limits the lookup to its day, except a duplicate, whose day is that of another request. The repeated check ignores an order of a later day unless `OrderID` names it.

**Tests.** `FixRepeatTest.shouldNotStateLaterDaysOrderInRepeatedRejection`. `shouldStateLiveOrderIfAnotherRequestOfClosedDayHasTheId` guards the exception.

**Cost.** Two more queries for such a repeat. A new request with a resend flag that equals an earlier day's rejected one counts as its repeat, so its rejection now states that day's order.

**Still open.** If `OrigClOrdID` first named a rejected request, a repeat without `OrderID` still states the later order, and one with it can get `unknown_order` instead of `order_not_live`. Nothing executes.
The query for an ID's earlier use returns only orders. `shouldRepeatRejectionAfterReuseOfIdOfRejectedOrder` is expected to fail.

## An earlier day's order in the rejection of a new request

**Found by** an independent test of FIX (a model), as a regression of the previous fix. Day 1 had used up a `ClOrdID`. On day 2, a cancel or replace with that ID and `PossResend` got an
OrderCancelReject that stated day 1's expired order, while the order that it named was live.

**Cause.** The day of `cancelled_before_arrival`, like that of a duplicate, can be that of another request. The previous fix's cost had the same effect: a flagged request without `OrderID` that
equals an earlier day's rejected one can mean either order.

**Fix.** In neither case does the result's day limit the lookup. Stating a live order as ended is worse than stating a later order.

**Tests.** `FixRepeatTest.shouldStateLiveOrderIfClosedDayUsedUpTheId` and `shouldStateLiveOrderIfClosedDayRejectedEqualRequest`.

**Still open.** A repeat with `PossResend`, or an unsolicited `PossDupFlag`, and without `OrderID` again states the later day's order. Nothing executes. Its `TransactTime` may be new, so it can equal a request
for that order. `shouldStateFirstDaysOrderInFlaggedRepeatWithoutOrderId` is expected to fail.
