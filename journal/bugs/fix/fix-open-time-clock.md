# One fast clock moved the day's open for FIX

An independent test of FIX (a model) set a shard leader's clock 30 s ahead at a close. A repeat of a filled order traded
again, and a resend was rejected as stale.

**Cause.** The leader stamped the close with the median of the nodes' clocks, but computed its age with its own.

**Fix.** Both use the clock that stamps the entries.

**Tests.** `FixDayOpenTest.shouldNotExecuteRepeatIfOneClockIsAheadAtClose`.

**Cost.** None. If a gateway learns of an open from a later leader, the time is off by the difference between the two
leaders' clocks, each of which may be up to 1 s from the median.
