# An executed FIX replace that was answered as `unavailable`

An independent test of FIX (a model) sent a replace and a cancel on a session that was catching up with missed reports,
and then paused their shard. Both were executed, and both got `unavailable`, which says that they did nothing.

**Cause.** An accepted request without a report after 0.5 s counted as a duplicate once its order's acceptance had been
relayed. The query for the duplicate's status failed, and its failure was sent as the request's.

**Fix.** A cancel or replace is a duplicate only once the session has relayed the order's latest report, which a query
names. If the status of a duplicate cannot be read, the answer is `unknown`.

**Tests.** `FixBacklogTest.shouldNotRefuseAcceptedRequestsWhoseReportsAreDelayed`.

**Cost.** A repeated cancel or replace takes a second query, and about 0.1 s longer.
