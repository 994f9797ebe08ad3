# Two wrong clocks of eight outvoted a right one

Found by an independent test of the core (a model). A shard's leader could not reach the ledger nodes, both followers' clocks were a day ahead,
and an order got their time.

**Cause.** [The median](clock-jump.md) used only recent samples once there were two.

**Fix.** The last sample of an unreachable peer still counts, advanced by the monotonic clock. A stamp is raised no further than two recent samples support.

**A later find.** Another independent test (a model) restarted the leader's node in the partition, so that it had only the two wrong samples.
A stamp is now raised only with the samples of a majority. With fewer, a wrong clock can still make the time stand still, but not run ahead of the leader's clock.

**Test.** `ClusterClockTest.shouldCountTheLastSamplesOfUnreachablePeers`.

**Cost.** If all clocks are set forward while a leader reaches under half of its peers, it keeps the earlier time until it reaches them.
