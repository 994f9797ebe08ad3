# `replay` withheld a row because a later one needed its trading day

Found by an independent test of `replay` (a model). A cancel got `trading_day_required` in every replay, and its order stayed live.

**Cause.** [An earlier fix](replay-behind-undecidable-rows.md) let an undecidable request block its instrument. A shard gives that
result also out of order, and the client's set of blocked instruments had no sequences, so it blocked earlier rows that were waiting for a retry.

**Fix.** An undecided request blocks its instrument from its own sequence on.

**Test.** `RequestDeliveryTest.shouldRetryARequestThatPrecedesAnUndecidableOneInStrictOrder`.

**Cost.** None.
