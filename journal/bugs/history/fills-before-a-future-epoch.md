# A fill cursor returned fills before its `from_epoch`

Found by an independent test of identities and cursors (a model). `GET /v1/fills?from_epoch=6052`, polled with its
cursor, returned a fill of epoch 63.

**Cause.** For an epoch that had not begun, the cursor was the shard's head, and it did not hold the epoch.

**Fix.** The cursor holds the first epoch, and marks a shard as not started until it opens that epoch.

**Test.** `FillPagerTest.shouldReturnNoFillBeforeAFirstEpochThatHadNotBegun`.

**Cost.** Cursor format 3. Formats 1 and 2 are still read.
