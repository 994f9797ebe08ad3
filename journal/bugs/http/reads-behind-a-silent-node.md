# One paused node delayed all HTTP reads

Found by an independent test of HTTP and the command line (a model). With one matching node paused and 40 firms polling
their fills, a statement took 23 s.

**Cause.** Each page created new shard clients, which waited 2.5 s for the first replica while holding a permit of the
queue that statements used too.

**Fix.** `ClusterHistory` keeps its clients, which remember the replica that answered. Statements have their own queue.
A read of fills enters its queue only after a shared probe of its shards, so a shard that is down holds no permits for
long.

**Test.** `FillPagerTest.shouldWaitForASilentReplicaOnlyOnTheFirstPage`. The separate queue and the probe have no test
of their own.

**Cost.** At most one more head request for each shard and gateway every 200 ms.
