# No node started after the edit that `firm add` asked for

**Found by** an independent test of the operator's tools (a model).

**Symptom.** `firm add` demanded the removal of a row that was appended to the instrument file by hand, and `up` then demanded its
return.

**Cause.** `LayoutGuard` recorded every row at each start, also one that no shard had.

**Fix.** After its first use it records only the additions that the shards have confirmed to `firm add` or `instrument add`. These
replace all recorded rows after the initial ones, so repeating the command also repairs the `.layout` of an earlier release.

**Test.** `LayoutGuardTest`.

**Cost.** Added rows that were copied from another directory are checked only against the shards' logs.
