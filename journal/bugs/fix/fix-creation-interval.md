# FIX repeats that traded twice, and resends that were rejected, near the open

An independent test of FIX (a model) repeated an order that was filled just before a close. It traded again if `SendingTime` had
whole seconds and the repeat was delayed, or if the initiator's clock had stepped back. [An earlier fix](fix-late-open.md) caused both.
Resent over a connection with 1 s of latency, such an order was rejected as stale.

**Cause.** The gateway converted `TransactTime` with one estimate of a clock offset that it knows only within bounds.

**Fix.** The creation time is an interval. An arrival bounds the offset from above, and a TestRequest from below. After a step, the
interval covers the offsets on both sides. If it contains the open, the request is submitted so that an earlier day's use of its ID
prevents execution, and that day's result becomes `unknown: trading_day_required`.

**Tests.** `InitiatorClockTest`, and the tests of whole seconds, a clock step and a slow connection in `FixDayOpenTest`. The simulated
initiator's `SendingTime` now follows the simulated time, because the real clock looked like a series of steps. Its aged `TransactTime` has
milliseconds, because whole seconds in the open's second now give `unknown` instead of the first outcome.

**Cost.** `unknown` for a reused ID within a round trip of the open. In a day's first 2 minutes, a connection without a measured
round trip waits for one, or up to 3 s for each request if the initiator answers no TestRequest.

**Assumptions.** No timestamp can prove these, and a violation can still make a repeat new:

- A `TransactTime` within 10 ms of `SendingTime` has no step between the two. Otherwise no reused ID would execute after a step back.
- A step is known only if a connection's messages show it, or `TransactTime` follows `SendingTime`. [A later fix](fix-step-between-connections.md) covers a step between connections.
- The clock's ticks are no longer than its timestamps' resolution.
