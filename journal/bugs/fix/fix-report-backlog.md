# FIX sessions with a backlog

An independent test of FIX (a model) found four faults. A mass status listed 6,928 orders as live after their
cancellations, and overtook an earlier mass cancel. An order waited 34 s behind 60,000 expiries. A Logout behind 4,000
orders for a failed shard was not read, so cancel-on-disconnect did not fire.

**Cause.** A status fell back to the listing once the cache of 1,024 ended orders had evicted its order. A mass cancel
had no position among the answers. Each expiry started another query for its day, for which requests waited. Input
paused for as long as 2,048 requests were unanswered.

**Fix.** The reported state of an order is kept until its status is sent. If 1,024 reports arrive during the listing,
each order is queried again. A mass cancel has a position on each shard. Only the first expiry of a close is queried.
After a pause of 2 s, input is read again, and the requests for a shard with a backlog are refused.

**Tests.** `FixBacklogTest`, `FixLimitsTest.shouldReadLogoutBehindRequestsThatCannotFinish`. For the delay
behind expiries, `FixShardOutageTest.shouldNotDelayRequestBehindFurtherExpiries` stops their shard, because the simulator
otherwise answers each query before the next expiry.

**Cost.** A map entry for each listed order. Twice as many unanswered requests during a shard outage.
