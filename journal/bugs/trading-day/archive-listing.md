# An archive without the added firms and instruments

**Found by** an independent test of the back office (a model), and code review (a model) for `audit`.

**How it showed.** With two matching nodes paused for 6 s, `day archive` stored a list without the added firm and
instrument, passed its audit, and had the cluster delete the day. No statement could be read from the archive. The same
stale list made `audit` report false differences.

**Cause.** A read of the listing that timed out returned an empty listing. The archive's audit checked the instruments of
fills, but not those of balances, and no firms.

**Fix.** The read fails. `day archive` reads every shard's listing after the close, and its audit requires each firm and
instrument of the nets and balances to be in the manifest. `audit` reads each shard's listing after its head. `day repair`
rewrites the list of an existing archive from the cluster. An option to read such an archive with another instrument file
was rejected, because the archive would still not be readable alone.

**Tests.** `ListingTest` (no shard answers; a stale manifest fails `day verify`, and passes after `day repair`) and
`AuditTest.shouldPassAFillOfAnInstrumentThatWasAddedElsewhere`. The first and the last case failed without the fix. The
stale manifest is written with the repair's code, so that case was not run on the old build.

**Cost.** One control read of each shard for each archived day and each audit. The archive's format is unchanged.
