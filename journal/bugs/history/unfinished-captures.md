# Short bursts leaked a capture of the highest IDs

**Found by.** An independent test of the order path at its limits (a model).

**Symptom.** Under bursts of 40 ms with rising text IDs, a leader kept about 2 MB more after many of the bursts. With 256 MiB it exited with `OutOfMemoryError` within three minutes.

**Cause.** A sample that ended after its burst made the leader hot with an empty queue. It captured the highest IDs for a draft that never came, and then dropped the capture.
`RecordPool` removed only finished captures, and saved each later written chunk into every other one.

**Fix.** The capture is taken when a draft starts. A pool also refers to its captures only weakly, so that no caller can leak one by dropping it.

**Option that lost.** An explicit `release` would have fixed this caller, and left the same trap for the next.

**Test.** `RecordPoolTest.shouldKeepNothingForCapturesThatAreDropped`. The soak of `scripts/soak/measure-heap` has such bursts.

**Cost.** None measured.
