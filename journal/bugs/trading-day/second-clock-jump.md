# A second clock jump within a minute of a correction gives a false time

**Found by** an independent test of recent fixes (a model), with `libfaketime`.

**Symptom.** All clocks are 1 h ahead at a start or for over a minute, and are corrected. 8 s later they are 1 h ahead again, for 4 s. An order gets
that time, and the shard's time then stands still for an hour.

**Cause.** `JumpFilter` [adopts a lower offset only after a minute](report-times-that-fell.md), so it takes the second jump for the correction of a jump back.

**Not fixed.** Right clocks that fall 1 h behind for 8 s and are corrected give every node the same readings, and there the later time is the real one.
Any rule stamps a false time in one of the two cases. The present one fails only after two faults.

| Option | Why not |
|---|---|
| Adopt a lower offset at once | One short jump back would leave false times for a minute after its correction |
| Do that only on a shard without an event at the higher time | The same, on each shard that was idle |

**Tests.** `WallClockScenarioTest.shouldWithholdAShortJumpWithinAMinuteOfACorrection` is expected to fail.
`shouldFollowTheCorrectionOfAShortJumpBackAtOnce` has the same steps of the clocks, and passes.
