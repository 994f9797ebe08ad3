# `replay` omitted rows after a revocation

**Found by** an independent test of the command line (a model).

**Cause.** A terminated client fails its futures. The first such row ended the command, which still closed its JSON array.

**Fix.** Rows in flight are printed as `unknown` and unsent ones as `unavailable`. The command then reports the cause.

**Test.** `ReplayOrderTest` got 2 of 600 rows at 0979fb3c. **Cost:** none.
