# Old rules off the order path, and snapshot sections

**Problem.** `ShardState` had 598 lines and named cluster versions on 16 of them. Seven of a batch's eight flags selected bug fixes, and its
positional snapshot had seven versions. Three changes needed to extend all of that at once.

**Decision.** `ShardRules` alone compares versions. `RequestAdmission` has the current rules, and `LegacyRequestAdmission` is a frozen copy for
stored logs. `ShardSnapshotCodec` writes tagged sections, so new state is one line and needs no format version.

| Option | Verdict |
|---|---|
| One admission that asks `ShardRules` | No repeated lines, but every new rule would need a test of the version, and could change a replay by accident |
| A `legacy` package | It would make about 40 package-private members public. The classes have a prefix instead. |
| A new entry type for version 5 | Needless: the version's entry precedes every batch of it, so the flag byte can simply mean less |

**Check.** `StoredClusterTest` and `StoredBackupTest` open the data of all three releases. One unit test failed, as it should: it cleared the flags of a
batch to get an old rule, and now has to name version 4.
