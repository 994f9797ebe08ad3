# A misdirected write in an index file

- **Found by** an independent test (a model).
- **Symptom.** With sector 3 of one ledger replica's epoch index copied over sector 0, `statement` printed 174,691 lines instead of 231,359, and exited with 0.
- **Cause.** An index entry's checksum does not cover its position, so the search accepted a later entry. Pages of the ID index had the same flaw.
- **Fix.** `BlockReader` verifies that the block it finds holds the key, and that each further block starts where the last ended. That covers epochs, rollups, spans, events and archives. The ID index keeps each page's checksum in memory. A checksum with the position would have left existing files unprotected.
- **Wrong guess.** We expected extent checksums to reveal any such write. Replacing a record that ends with its own CRC by another leaves the CRC of the range unchanged, so scrubbing and repair missed a write of whole entries. They now check that an index extent's entries are adjacent, and new extents have [another checksum](extent-checksums.md).
- **Limit.** In the ID index, a write whose two ends both coincided with page boundaries at its source and its target was not detected after a restart. A [later fix](misplaced-index-pages.md) ends that.
- **Tests.** `BlockLogTest` (every run of entries to every position, in two files; repair), `IndexSegmentTest`.
- **Cost.** 4 bytes of heap for each 128 indexed IDs, and one more read of the ID index at a start. No format changes.
