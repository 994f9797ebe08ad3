# A full leader never repaired its corrupt file

**Found by.** An independent test of the core (a model).

**Symptom.** All matching nodes had less than a quarter of their reserve, and one bit flipped in the leader's history.
Cancels got `no_leader` and settlement stopped until the node had space.

**Cause.** A replica [saves space](download-on-a-full-follower.md) unless its leader's report says that it is needed. A leader gets
no report from itself, so it saved space, and started no repair. [No follower was electable](leadership-without-a-reserve.md).

**Fix.** A leader never saves space.

**Test.** `LowSpaceLeadershipTest.shouldRepairALeaderThatHasNoElectableFollower`.

**Cost.** None.

**Wrong guess.** The first test filled all three disks, and passed without the fix. It now makes the followers avoid leadership.
