# A right time fell when nodes started with slow clocks

**Found by** the fix of [clocks that jump back](clocks-that-jump-back.md) (a model).

**Symptom.** After a restart with all clocks a day behind, the next order's time was a day before the previous one's.

**Cause.** Only a node's memory showed that the shard's time had been right. After a restart, it took that time to be false.

**Fix.** A leader marks the stamp of a seal as confirmed if most clocks show it and have not jumped forward since its node started. The shard
stores the latest such time, and no leader corrects to an earlier one. A jump forward of one clock or of all, and a false time from an
earlier release, are never confirmed, so they are still corrected, also after a restart.

**Tests.** `WallClockScenarioTest.shouldNotSetARightTimeBackAfterARestart`, `shouldNotSetARightTimeBackWhileRestartedClocksCatchUp` and
`shouldCorrectAJumpForwardAfterAllNodesRestart`.

**Cost.** A new entry type and snapshot version. Clocks that were ahead at a leader's start and are then corrected give the nodes the same readings
as clocks that were right and fall behind. The time stands still in both cases, as in release 0.2.0, and the restart that the first case
already needed now takes `-Drivanne.trustClocks=true`.

**Replaced.** Times after a jump forward of most clocks stayed unconfirmed, even if the jump was a correction, and could still fall.
[The time of the last event](report-times-that-fell.md) now takes the place of the confirmed time.
