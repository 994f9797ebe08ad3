# The rejection of a late FIX cancel stated the next day's order

An independent test of FIX (a model) resent a cancel of day 1 after day 2 had given its `OrigClOrdID` to another order. The
rejection had that order's `OrderID` and live status, and called the cancel's right `OrderID` wrong.

**Cause.** A query by client order ID finds only the latest use.

**Fix.** Such a query with a `detailSequence` skips orders that were accepted from that report on. If the gateway finds an order
of a later day than the request's, it asks again with that order's acceptance.

**Tests.** `FixDayOpenTest.shouldStateOrderOfOwnDayInRejectionOfLateRequest`.

**Cost.** Two more queries for such a rejection. If the later day's use of the ID is a rejected request, the earlier order is
still found only by its `OrderID`.
