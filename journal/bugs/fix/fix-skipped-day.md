# FIX requests from a day without a Logon

A review of the journal (a model) asked about it, and a test in the simulator showed it. An engine stored requests on
day 2 under IDs of day 1, and next logged on on day 3. The mass cancel got day 1's report without being executed, and
the order counted as accepted, so it got no answer at all. Nothing traded twice, because a resent order never executes.

**Cause.** A resent request that preceded the current day's open took the session's stored day, however many days lay between.

**Fix.** A gateway keeps the opens of the last 32 days, and a request takes the day in which it was created. If the
gateway has missed an open, the request carries the earliest possible day, and a result that any possible day
recorded becomes `unknown: trading_day_required`.

**Options that lost.** Answering `unknown` without asking the shard would also withhold the stale rejection of an ID that no day has used.

**Tests.** The three tests of a skipped day in `FixDayOpenTest`. Two fail without the fix, and the third checks that a
request of the stored day keeps its first outcome.

**Cost.** After a whole day without a Logon, a gateway that did not run on that day answers `unknown` even for a firm
that never reuses an ID. The order's reports still arrive.
