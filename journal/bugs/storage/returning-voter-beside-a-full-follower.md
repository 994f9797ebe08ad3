# A voter's return stopped settlement beside a follower without space

**Found by** an independent test (a model), once: settlement stalled for 17 s.

**Symptom.** One follower had less than a quarter of its reserve, and took entries only because the other was down. When that one restarted,
no epoch settled until it had caught up.

**Cause.** The leader [stopped asking](space-saving-by-the-leaders-view.md) for the first follower as soon as the second answered, whatever
that one had yet to receive or apply.

**Fix.** The leader keeps asking until a majority with space has applied what was committed at the return. The reports already have each applied index.

**Test.** `DiskHealthTest.shouldApplyOnAFollowerThatLacksSpaceUntilTheRestartedOneHasCaughtUp`. On real processes, with the restarted node
slowed by `-Xint`, the lag reached 101 epochs before the fix and 3 after it, in one run each. A node that returned by a download showed no stall.

**Cost.** The follower uses its last space for that long, also for new orders. The index is fixed so that this ends. Settlement can still wait for
the entries that were committed during the catch-up, or if a disk fills while the other follower is already catching up.
