# A follower that saved space refused entries that its leader needed

**Found by.** An independent test of settlement and storage (a model).

**Symptom.** One follower had less than a quarter of its reserve, and the link between the leader and the other follower
failed. Nothing committed, so cancels got `disk_full` and settlement stopped.

**Cause.** The follower judged by its own connections whether the group could commit without it. It reached two healthy
voters, but the leader did not. A healthy voter that was downloading a snapshot was miscounted in the same way.

**Fix.** The leader's report to its peers, every 100 ms, says whether it needs the voters that lack space, and they
follow that. The leader leaves out followers that do not answer or need a snapshot, also when it decides to refuse new orders.

**Tests.** `DiskHealthTest.shouldCommitOnAFollowerThatLacksSpaceWhileOnlyTheLeaderHasLostTheOther` and
`shouldCommitOnAFollowerThatLacksSpaceWhileTheOtherNeedsASnapshot`.

**Cost.** One byte in each report. Such a follower starts to take entries up to 100 ms later than when it judged for itself.
