# `fills --follow` exited if it began during an outage

Found by an independent test of HTTP and the command line (a model). The command exited 1 with "cannot read shard 0".

**Cause.** Only the polls were retried, not the read of the instruments or of the existing fills.

**Fix.** Both are retried. After a failure each shard continues alone, from where it stopped.

**Test.** `FollowFillsTest`, and `FillStreamTest.shouldFollowFromTheFirstEpochAfterAnOutageAtTheStart`.

**Cost.** After a retry, existing fills are in order only for each instrument, like new ones.
