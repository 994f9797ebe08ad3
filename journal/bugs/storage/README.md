# Bugs: write-ahead log, corruption and full disks

- [Concurrent downloads together filled a disk](concurrent-downloads.md)
- [A corrupt identity file and log needed an operator](corrupt-identity-and-log.md)
- [A damaged `incarnation` stopped a start without naming the file](damaged-small-files.md)
- [A data directory without its identity file](data-directory-owner.md)
- [A follower that saved space could not return once it needed a snapshot](download-on-a-full-follower.md)
- [`status` did not name the disk space that a download lacked](download-space-in-status.md)
- [The state of a downloaded snapshot filled the disk](download-without-space-for-its-state.md)
- [`drain` moved replicas to a node without space](drain-into-a-full-node.md)
- [A failed stat hid a file](failed-stat.md)
- [Refusals on a full disk, and the heap of ID filters](full-disk-refusals.md)
- [Settlement waited for a lagging follower if the other's disk filled](full-follower-beside-a-lagging-one.md)
- [A gateway with a full disk could not reach new nodes](gateway-with-a-full-disk.md)
- [An interrupted save kept the space that a download needed](interrupted-snapshot-save.md)
- [A crash or a full disk during the first start of a release](interrupted-upgrade.md)
- [A group of full nodes could change neither its leader nor its members](leadership-without-a-reserve.md)
- [Damage to the write-ahead log of a running node](log-scrubbing.md)
- [A corrupt snapshot beside an empty disk halts a shard](lost-snapshot-vote.md)
- [A corrupt snapshot beside an old disk lost an acknowledged order](lost-snapshot-beside-old-disk.md)
- [A replica that pins the write-ahead log](pinned-wal.md)
- [A full leader never repaired its corrupt file](repair-on-a-full-leader.md)
- [A restored host passed as current](restorable-sync-record.md)
- [A voter's return stopped settlement beside a follower without space](returning-voter-beside-a-full-follower.md)
- [Cached reads beside direct writes](scrubber-and-direct-writes.md)
- [A follower saved space although settlement needed its seal reports](seal-reports-of-a-full-follower.md)
- [A second `format` made a lost disk look like an old one](second-format.md)
- [A follower that saved space refused entries that its leader needed](space-saving-by-the-leaders-view.md)
- [A spare log segment took the space that was freed](spare-segment-on-a-full-disk.md)
- [A stalled history worker and a follower that saved space stopped settlement](stalled-worker-beside-a-full-follower.md)
- [One full disk failed every topology command](topology-change-with-a-full-disk.md)
- [A start deleted the last intact copy of an extent](truncated-last-copy.md)
- [A replica that moved away left `snapshot.unowned` behind](unowned-snapshot-after-a-move.md)
- [An intact log was set aside after a failed sync and a later power loss](unsynced-segment-length.md)
- [A payload read as a WAL batch header](wal-payload-as-header.md)
- [A log with syncs of 50 ms could not follow the burst](batch-limits-a-slow-log.md)
- [A node exited on a quota or a lack of inodes](quota-and-inodes.md)
- [Peers that were low on space halted beside one corrupt snapshot](orphaned-entries-on-low-space.md)
