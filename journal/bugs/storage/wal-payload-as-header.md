# A payload read as a WAL batch header

- **Found by** an independent test of storage (a model), and widened by a code review (a model).
- **Symptom.** One firm stored checkpoints that contained a batch header. At the next start every replica set its log aside, and accepted orders were lost.
- **Cause.** Recovery took every block after the log's end for a possible header. Recycled segments and torn writes leave payloads there.
- **Fix.** In format version 3, each further block of a batch starts with a marker, so no payload starts a block. A segment's number gives its format, and older segments are never recycled, so values planted before the upgrade are harmless after it. A secret in each header lost: it needs its own durable copy, and backups of a disk would expose it.
- **Test.** `WalPayloadTest`.
- **Cost.** 4 bytes in each 4 KiB, and one more copy of each batch on the writer's thread; the speed was not measured. Earlier releases refuse the directory.
- **Limit.** The first start on an older log can only test whether a header is plausible. A client that had guessed the sequence number at the log's end could still mislead that start.
- **Other places.** A search for magic numbers and resynchronization found only `FixFrameDecoder`, which rescans the sender's own session. Snapshots and block logs are read by stored lengths and positions.
