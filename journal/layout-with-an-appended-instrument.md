# Open: the layout records an instrument that no shard has

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** `firm add` demands the removal of a row that was appended to the instrument file by hand. `up` then demands the row.

**Cause.** `LayoutGuard` records every row at each start.

**Attempt.** Recording only the additions that the shards had confirmed made `CommandLineTest` fail: `up` refused a directory whose layout
had an addition that its instrument file lacked. That change is reverted. The bug has no test yet.
