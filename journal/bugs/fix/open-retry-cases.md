# Retries across a close that are still wrong

**Open.** An independent test of the retry rules (a model) showed each twice on real processes. No fix was tried.

| Trigger | Result | Cause |
|---|---|---|
| An engine stalls across the close with an unconfirmed order, and retries with a new `TransactTime` before it answers the close's TestRequest. Or its first retry is refused because another session of the firm has a faster clock. It then sends the retry again. | A second order, as in 0.4.0 | Only `RetryGuard.findDoubt` records a refusal. These two come earlier, from `RequestAdmission.screenRequest`, and the next request confirms the original. They should record it too. |
| A lost FIX replace comes from a clock that is an hour ahead, and the next day's order under that ID came over HTTP | The replace changes that order, as in 0.4.0 | The order has no `TransactTime` to compare with. `TransactTimeTest.lostCancelOfAFastClockDoesNotHitALaterOrderOfAnotherInterface` is expected to fail. |
| After `cancelled_before_arrival`, the same ID is sent with its symbol in another letter case | The final rejection becomes `unknown_instrument`; new in this release | `ReferenceAdmission` takes every cancel of that day for a later one. |
| A cancel without `OrderID` has a `TransactTime` in whole seconds, under an ID that an earlier day used, in the second of its order | `unknown`, and the order stays live; new in this release | It looks older than its order. |
