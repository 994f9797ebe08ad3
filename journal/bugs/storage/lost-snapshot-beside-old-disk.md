# A corrupt snapshot beside an old disk lost an acknowledged order

**Fixed.** Release 0.4.0 has it.

- **Found by** an independent test of boots (a model). The model check and the random test had [shown it before](lost-snapshot-vote.md), and we had wrongly called it outside the fault model.
- **Symptom.** Two replicas acknowledge an order, and all three are killed. One bit flips in the first one's `snapshot`, and the second returns with an earlier copy of its disk. The shard is healthy, the order is gone, and the next order gets its ID.
- **Cause.** A replica without its snapshot votes with an empty log. `Tally` counted one damaged replica of three, and accepted the unanimous quorum, although that replica's answer named entries that no other had.
- **Fix.** A unanimous quorum needs, for each log without a snapshot, an undamaged replica whose durable log is as up to date.
  The replica answers the handshake of a peer whose log is a prefix of its own with the next entries (`OrphanedEntries`), and a peer without a leader appends them.
- **Tests.** `LostSnapshotTest`, `CorruptionRepairTest`, and `boots.pml` with `SNAPSHOTS`. The random test and the model have old disks again, and both lose an entry without the quorum rule.
- **Cost.** One more message type. `status` may report a lost majority while the entries are being copied, at 256 KiB for each handshake.
- **Rejected.** The quorum rule alone. After a reboot, no replica can tell an uncommitted end of that log from one that an old disk has forgotten, so one corrupt snapshot and a power loss under load would have halted the group.

The group halts if no peer's log is as up to date or ends with one of the stored entries. Either only the lost snapshot had some entries, or every peer ends in entries of an earlier term that the lost log has replaced.
The second case could heal by truncation, which a replica does only for a leader.
