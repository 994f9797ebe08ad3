# FIX requests with the wrong trading day

A review of the journal (a model) found that a repeat without a resend flag traded again after a close. Independent
tests of FIX (models) found that a new order directly after an expiry report was taken for yesterday's, and that
orders in a connection's first 100 ms were stored with the previous day.

**Cause.** `TransactTime` was ignored, a gateway announces a day later than its shards report expiries, and the stored
day advanced only at a tick.

**Fix.** A request's age is `SendingTime` minus `TransactTime`, which needs no synchronized clocks. One that is older
than the day is checked against earlier days. Requests behind an expiry report wait for the announcement. The stored
day advances at the Logon and at each request.

**Tests.** The four tests of days in `FixRepeatTest`. The first version of the one for mass cancels passed without the
fix, because it checked only `Text`.

**Cost.** Up to 3 s of delay at a close. No message carries the time of the open, so a gateway uses the time at which
one of its FIX sessions first saw the day. A new request that was created between the two, under an earlier day's ID,
gets that day's outcome or `unknown`.
