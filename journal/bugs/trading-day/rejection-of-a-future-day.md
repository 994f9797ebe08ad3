# A request that was rejected for a future day executed later

**Found by.** Independent tests of matching and of HTTP (models).

**Symptom.** An order that named day 2 was rejected on day 1 with `trading_day_not_open`. The same bytes were accepted
on day 2.

**Cause.** The rejection was recorded on day 1, and a retry searches only from the day that it names. If day 1 had used
the ID, the answer was `duplicate_client_order_id`, with the same result.

**Fix.** From cluster version 4, a `RejectionTable` keeps these requests until the named day is archived. Searching
earlier days would fail once they are archived. A status that is not final would mislead older clients, which derive
`rejected` from the code. When the table is full, the answer is `busy`.

**Tests.** `TradingDaysTest.shouldKeepRejectionOfFutureDayUntilThatDayIsArchived`. The simulator now sends mass cancels
for the next day and compares their retries.

**Cost.** Up to 16,384 entries in a shard's snapshot. A firm that has sent 256 requests for a distant day gets
`rate_limited` for further future days.
