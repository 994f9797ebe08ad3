# An added instrument was skipped as a spreadsheet's total

**Found by** an independent test of the operator's tools (a model).

**Symptom.** After `instrument add SUM` with the sum of the earlier tick sizes, and one more addition, `instrument add` and `firm add` demanded that an edit be undone.

**Cause.** The rule that skips a total row also applied to the cluster directory's own file, so later rows got the wrong IDs.

**Fix.** In that file, a row with a shard is never a total. Every row that a command writes has one.

**Test.** `ClusterConfigurationTest.shouldReadBackAnAddedInstrumentThatResemblesATotalRow`.

**Cost.** A directory whose `.layout` has recorded the wrong IDs must delete that file once.
