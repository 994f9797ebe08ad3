# Damage to the write-ahead log of a running node

- **Found by** a review of the fault tests' records (a model).
- **Symptom.** A log was read only at a start. Damage could collect on a majority unnoticed, and one power loss then halted the group.
- **Fix.** A scrubber reads the live batches and the unused blocks from the device. After any damage, the writer continues in a new segment, and every group appends its unreleased entries again from memory, as a replica that pins the log already did. The old segments are deleted.
- **Wrong guess.** The first version read only what a start would read. In the simulator, an idle log then grew up to an unreadable block, and the next start set it aside.
- **The three unreported corruptions** of [an earlier check](../../runs/order-path-check.md#damage-to-the-write-ahead-log). With a bit flipped in the first batch of every segment, a start reports damage if one of those segments is still live, and otherwise recovers every entry. `WriteAheadLogTest` shows both outcomes. So those logs had released the damaged segments. The disks of the three runs no longer exist, so this is an inference.
- **Tests.** `LogScrubTest`, `WriteAheadLogTest`, `DiskRecoveryTest.shouldReplaceTheDamagedLogsOfAllRunningNodes` (three of its five cases failed without the scrubber), and the simulator's fault `LOG_BIT_FLIP`, which damaged 139 logs in 300 passing seeds. In one run of real processes, all eight nodes rewrote their damaged logs, and none set its log aside after a kill of all.
- **Cost.** Up to 4 MiB/s of reads for each node, and a sixteenth of that under load. The effect on latency was not measured. Damage that the scrubber has not reached still costs the log at a start. No format changes.
