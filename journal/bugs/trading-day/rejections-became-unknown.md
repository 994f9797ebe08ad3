# Final rejections became unknown at a close or an archiving

**Found by.** An independent check of a record of clients' requests (a model).

**Symptom.** Three retries got `unknown` although the day that had rejected them was not archived.

| Retry | Cause | Fix, from cluster version 6 |
|---|---|---|
| Of a FIX request that got `duplicate_client_order_id` or `cancelled_before_arrival`, after the close | Its time was compared with that of the request that had used the ID | The rejection stands if the close's bound covers the request's time, because every later attempt then selects the same use |
| Of day 1's request that day 2 rejected, after day 1's archiving | No record was stored for a named day or a transact time, and that of a session's day was read only for a repeat | Every source of the day stores the record, and it precedes the other checks |
| Of day 2's `unknown_instrument`, after day 1's archiving | An archived day might have had the ID | Only an archived day after the rejection can have executed the request |

**Wrong guess.** The first rule also rejected a new cancel from a clock that was behind, with the status of the closed day's order, while today's was live. `FixRepeatTest` showed it.
So in that case the rejection needs a record too.

**Tests.** `RetryModelTest`, `FixDayOpenTest.shouldNotExecuteRepeatOfDuplicateOnNextDay`, which had required `unknown`, and `ReferenceRejectionsTest`.

**Cost.** More requests count against a firm's 256 extra records. A FIX duplicate always takes a log entry.
