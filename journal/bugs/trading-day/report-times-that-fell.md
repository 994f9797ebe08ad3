# Report times fell, and shards without a false report stood still

**Found by** the fix of [a restart with slow clocks](restart-with-slow-clocks.md), and a review of the promises (models).

**Symptom.** If most clocks jumped forward and back, report times fell, although release 0.2.0 promised that they never do. So did right
times, if the jump had corrected slow clocks or the clocks were behind at the upgrade. After a start with clocks that were ahead, a
shard's time stood still, even if no report had the false time.

**Cause.** A leader guessed from the direction of past jumps whether the shard or the clocks were wrong. No such guess is always right.

**Fix.** The guess and the confirmed times are removed.

- A shard stores the time of its last event, and a leader sets the time back no further. The new entry has no effect if an event or a day
  close precedes it. The time of an earlier snapshot stands for its last event.
- Each node withholds a jump forward of its own clock for a minute, so a short fault of all clocks reaches no report.
  The shift of a day's open still uses the unfiltered clocks, because a restart adopts the jump at once.
- A time that still stands where version 4 found it is set back even below the last event. One leader's clock decided it, and most clocks
  now contradict it. The first form of this fix left such a shard of release 0.2.0 standing, and so undid a part of [the fix of a clock jump](clock-jump.md).
  The price: if most clocks are behind at the upgrade, a right time falls. The shard's state is the same in both cases, and the first takes one fault.

| Option | Why not |
|---|---|
| Filter the median, not each node's clock | A leader whose monotonic clock stopped during a suspension would see all clocks jump, and stamp a stale time |
| A longer delay | A right jump, such as the first synchronization after a boot, leaves false times for as long |

An independent test of this fix (a model) found that the filter kept the highest offset that it had ever adopted, so after one long fault it
withheld no smaller jump again. It now adopts any offset that has lasted for a minute. Adopting a lower one at once would withhold the correction
of a short jump back. `shouldWithholdAShortJumpAfterALongOneWasCorrected` shows it.

**Tests.** `WallClockScenarioTest`, `TimeResetTest`, and `MatchingRoleTest.shouldKeepTheTimeOfAnEventThatIsAheadOfTheClocks` and
`shouldSetBackAFutureTimeFromBeforeVersion4`. Two
scenarios had required a fall, and now require the real time throughout.

**Cost.** Entry type 17, shard snapshot version 7, and 8 bytes in a clock sample. Stamps follow a right jump a minute late. A false
time that has reached a report is no longer corrected without the operator.

**What remains.** If most clocks are ahead at a start, or for over a minute, nothing in the cluster can tell, and reports get that time. Every
later time is then either false or lower, so no rule gives real times that never fall. The shard keeps the promise, and stands still as in
release 0.2.0. `shouldReturnToRealTimeIfClocksWereAheadAtStart` is expected to fail. `-Drivanne.trustClocks=true` lets the operator choose the fall.
