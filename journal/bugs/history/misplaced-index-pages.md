# A misplaced page of the ID index passed after a restart

- **Found by** reading the [earlier fix](misdirected-index-write.md) (a model).
- **Symptom.** None in a run. If the disk wrote whole pages over others of the same length, a start accepted them and built the filters without their IDs, so a retry could execute again.
- **Cause.** A page's checksum covered only its bytes. The copy in memory tied it to a position, but a start took that copy from the file.
- **Fix.** From cluster version 6 on, the checksum of each page and trailer includes the shard, the file's name and the position (`PackedRunFormat`). A start reads every page, so it finds the damage, and the replica is restored from a peer.
- **Older files** open as before. The log decides a file's version, because replicas copy the ends of each other's files: a growing segment keeps its version, and a merge takes that of its last input.
- **Limit.** Files of earlier releases keep the weaker check until they are merged with newer ones or their day is archived. They hold nothing that tells a page's position.
- **Tests.** `IndexSegmentTest`: another page of the file, which was expected to fail, and the content of another file or shard. `ShardHistoryModelTest` pins the bytes of version 5, whose hash the earlier build gave too.
- **Cost.** None. The new format also packs its entries more tightly.
