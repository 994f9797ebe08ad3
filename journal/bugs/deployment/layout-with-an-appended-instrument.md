# The layout recorded an instrument that no shard had

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** `firm add` demanded the removal of a row that was appended to the instrument file by hand. `up` then demanded the row.

**Cause.** `LayoutGuard` recorded every row at each start.

**Fix.** After its first use, it records only rows that the shards have confirmed to `firm add` or `instrument add`. These commands write
each addition to `.layout` with the prefix `added`, which requires nothing. The row becomes a constraint at the first start whose
instrument file has it. The additions also replace the recorded rows after the initial ones, which repairs an earlier `.layout`.

**Wrong guess.** The first fix made an addition a constraint at once. `up` then refused an instrument file that predated the addition,
which `CommandLineTest` uses, and the fix was reverted.

**Test.** `LayoutGuardTest`.

**Regression.** An independent test of this fix (a model) found that rows which release 0.2.0 had added never became constraints, so `up`
accepted two swapped symbols. The answers stayed right, since added instruments come from the logs. `up` now reads the additions from the shards once the cluster
is ready, and records them. The test is `CommandLineTest.checkUnrecordedAddition`.

**Cost.** Where nodes start without a whole `up`, added rows that were copied from another directory, or that an earlier release had not yet recorded,
are checked only against the shards' logs.

**A row of the first start.** A directory's first use cannot tell initial rows from appended ones, and records both. Only an irreversible `instrument add`
released such a row. A whole `up` now drops the recorded rows that the shards have denied. `CommandLineTest.checkAppendedRowOfFirstStart` failed without that.

**Limit.** Until a whole `up` or an addition has run in the directory, such a row must stay. The check precedes the start of the nodes, and without a shard's answer
the removal equals that of an initial instrument. `shouldAcceptTheRemovalOfARowThatWasAppendedBeforeTheFirstStart` is expected to fail.

**The end of that limit.** `cluster.toml` now states `initial_instrument_count`, and a first use records only those rows. Writing `.layout` at the creation lost, because
backups and copies by hand do not carry it. An earlier cluster gets the key from the shards at a whole `up`.
