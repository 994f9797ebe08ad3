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

**Second fix.** An extent that an earlier release wrote, and to which nothing is appended, keeps its weak checksum. Computing a new one from
the stored bytes would certify any damage that they have. `LegacyIndexCheck` now compares such an extent with its data file, whose own checksums are
sound: the first key is that of the file's name, keys rise, and the last and every 16th entry match their payloads. A sector has 21 entries. Scrubbing,
repair, downloads, `backup`, `restore` and the first append all use it. A manifest lists each data file before its index, so that is verified first.

Its tests are `shouldRefuseTheEntriesOfAnotherFileUnderALegacyChecksum`, `shouldRefuseEntriesWithOtherKeysAndEqualPayloadsUnderALegacyChecksum` and
`shouldNotGiveANewChecksumToTheEntriesOfAnotherFile`. On a cluster of release 0.2.0, the damaged replica now repairs itself after the upgrade.
Verifying an old index reads a sixteenth of its data file again, and `restore` refuses an old backup that has this damage.
