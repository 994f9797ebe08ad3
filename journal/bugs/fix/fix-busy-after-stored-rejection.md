# A FIX refusal in place of a stored rejection

**Found by** an independent test of FIX (a model), as a lead. The simulator confirmed it.

**Symptom.** A cancel or replace got `busy: gateway_queue_full`, which says that it did nothing. But its shard had rejected it, so another request under its `ClOrdID` was a duplicate.

**Cause.** A rejection states the order's status. If that [could not be sent in order](fix-unknown-order-state.md), the gateway refused the request, wherever the rejection came from.
If the query for the status failed, it answered `busy` or `unavailable` in the same way.

**Fix.** In both cases a request whose rejection a shard has stored gets `unknown`, and its repeat gets the rejection. A request that used no ID is still refused.

**Tests.** `FixBacklogTest.shouldNotStateOrderBeforeItsAcceptance`, which had expected `busy`, and `shouldRefuseInvalidRequestAsBusyBeforeAcceptanceOfItsOrder`. No test reaches a query that is refused.

**Cost.** None.
