# A FIX session state that its client had overwritten

A code review (a model) found that a credential can overwrite its own session state, and so cause an exception at each
Logon.

**Cause.** Shard numbers and positions were used without a check.

**Fix.** The fields are validated at the load, and the Logon is refused with the name of the invalid one.

**Tests.** `SessionStateTest.shouldRefuseReportOfUnknownShard`.

**Cost.** None.
