# A right time fell when most clocks jumped back

Found by an independent review of changed checks (a model), in the simulator. With all clocks set back by a day, the next order's time
was a day before the previous one's. Release 0.2.0 kept times from falling there.

**Cause.** [The correction of a false time](clock-jump.md) took any shard that is far ahead of most clocks to be wrong.

**Fix.** A node remembers the first confirmed offset between the wall time and its monotonic clock. A correction returns no further than to that
offset, so it undoes a jump forward, or the lead of a shard from an earlier release. After a jump back alone, the time stands still.

**Wrong guess.** The first version made no correction at all below that offset. An independent test (a model) then froze a shard a day ahead, with a step
back of 7 s before the jump forward.

**Rejected.** Removing the correction, which would leave a shard frozen after one jump of a machine that runs all nodes.

A node that starts while most clocks are behind needed [another fix](restart-with-slow-clocks.md).

**Test.** `WallClockScenarioTest.shouldNotSetARightTimeBack` and `shouldCorrectAJumpForwardThatFollowsAJumpBack`.

**Cost.** Clocks that were ahead from the nodes' start need a restart after their correction.
