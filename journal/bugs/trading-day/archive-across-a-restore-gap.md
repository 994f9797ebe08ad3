# A restored day could never be archived

Found by an independent test of the operator's tools (a model). If the last event block before a restore was also the last of
an archive's page, `day archive` failed its audit at every attempt. `fills --archive` read the refused archive, and printed
100 fills twice.

**Cause.** A page starts one block early, and dropped that block when the next one continued the requested sequence. After
a restore's gap none does. The digest's scan had been changed for the gap, and this one was missed. The test compared the
two through a digest that ignores a repeated block.

**Fix.** The first block is dropped if its own last sequence is not after the requested one. An archive that fails the
audit of the command that wrote it loses its checksum file, so no reader opens it and the next attempt replaces it.

**Test.** `ShardHistoryTest.shouldNotRepeatTheBlockBeforeARestoreGapInTheNextPage`.

**Cost.** One more block is decoded for each page.
