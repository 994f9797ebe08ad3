# A block of another index file passed every extent check

**Found by.** An independent test of the fix for [misdirected writes](misdirected-index-write.md) (a model).

**Symptom.** With the start of one shard's event index written over another's, the scrubber saw nothing, and after a restart
the replica repaired itself in an endless loop. A joining replica and `backup` copied the damage.

**Cause.** Each index entry ends with its own CRC-32C, so all runs of whole entries of one length have the same CRC-32C, which
was also the extent's checksum. The check that entries are adjacent holds for any index file.

**Fix.** Extents of all retained files use CRC-32, whose polynomial is unrelated. Verification also accepts the CRC-32C, with the
old check, so stored snapshots and backups stay valid. A file's last extent gets the new checksum at its next append.

**Test.** `BlockLogTest.shouldFindAndRepairAnIndexWithTheEntriesOfAnotherFile`.

**Cost.** Random damage passes with a probability of 2^-31, not 2^-32. An old extent is checksummed twice.

**Open.** An extent that an earlier release wrote, and to which nothing is appended, keeps its weak checksum. Computing a new one from
the stored bytes would certify any damage that they have. `shouldRefuseTheEntriesOfAnotherFileUnderALegacyChecksum` is expected to fail.
