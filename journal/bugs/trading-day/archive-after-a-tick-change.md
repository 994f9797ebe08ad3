# An interrupted `day archive` could not be repeated after a tick change

**Found by** simulation seeds 42002350 and 43000428, once the simulator changed instruments.

**How it showed.** `day archive` was interrupted after it had completed the archive, and a tick size then changed. Its repeat
failed with "the archive has ... tickSize=100, but the cluster has ... tickSize=1", although the manual promises that it can be
repeated. No data was lost, but the day stayed in the cluster until `day repair`.

**Cause.** The check of the archive's instruments used `equals`, and was older than tick changes.

**Fix.** It compares what never changes: ID, symbol and shard (`InstrumentConfig.isSameInstrument`, as the other checks of a listing do).
The manifest's tick size is that of the time of writing, and no audit or statement reads it. Rewriting the manifest was rejected, because
`day archive` never overwrites a complete archive.

**Test.** `RepeatedArchiveTest.shouldResumeAfterATickChangeButRefuseAnotherInstrument` fails without the fix. It also requires the
refusal of another symbol or shard.
