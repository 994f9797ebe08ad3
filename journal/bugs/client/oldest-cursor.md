# A subscription from `OLDEST` handed out a cursor inside an archived day

**Found by** independent tests of the Java client and of reads after an archive (models).

**Cause.** Until a shard has answered, the gateway announces position 0 for it. The client stored that, and its next
reconnect ended with `INVALID_CURSOR`.

**Fix.** The client, which also serves FIX, keeps "oldest" for a shard or the ledger until it gets a position above 0. The
gateway's message is unchanged, so a client of the binary protocol must do the same.

**Test.** `ReportStreamTest.shouldKeepOldestUntilAShardOrTheLedgerGivesAPosition` failed without the fix. **Cost:** none.
