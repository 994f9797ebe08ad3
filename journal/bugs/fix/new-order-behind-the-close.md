# A new FIX order is refused while its clock is behind the close

**Open. No code was changed.**

- **Found by** an independent test of FIX (a model).
- **Symptom.** An engine's clock steps back across a close. Its new order under a `ClOrdID` of the closed day gets `unknown: trading_day_required`, although the session has confirmed that day's result.
- **Cause.** A shard takes a request for one of the closed day if its `TransactTime` is at most the firm's highest at the close. It stores the `TransactTime` of a request with an event, but only that bound for any other attempt.

**Two histories.** In both, order A executes on day 1 with `TransactTime` 10:00:30, the session confirms it, the clock steps back, and the day closes. Then A arrives with 10:00:05.

| A repeat, which must not execute | A new order, which must |
|---|---|
| The application built A again on day 1, at 10:00:05. It had no answer to that attempt, and now repeats it unchanged, as the manual asks. | The application built it on day 2, at 10:00:05 |

If that attempt was lost in transit, no part of the venue differs. If it arrived, it was a duplicate without an event, and below the bound, so the shard's history is equal too.

| Option | Why not |
|---|---|
| Execute once the session has confirmed the first result, as above the bound | The repeat creates a second order although it has kept its `TransactTime` |
| Bound each day from below too | It passes the test, whose day is shorter than the step, and helps no firm that trades all day |
| Store the `TransactTime` of every attempt | It separates the histories only if the attempt arrived, and only until the day is archived. A storm of retries would have no bound. |

The other refusals of new orders have their pairs of histories in [the retry decision](one-retry-decision.md) and [its trade-off](permanent-refusals.md). Tag 7005 avoids them all.

**Test.** `FixDayOpenTest.shouldExecuteNewOrderUnderReusedIdWhileClockIsBehindClose`, expected to fail.
