# A committed close that `day` did not show

An independent test of operator commands (a model) found it. `day close` timed out while a shard had no
majority, and `day` showed the day as `open`. When settlement resumed, the day closed.

## Cause

The ledger publishes a close to the shards only with the next settled epoch, so that a forced recovery cannot
lose a close that a shard has acted on. Operators got the same published calendar.

## Fix

The answer to an operator includes the committed close. Cuts, log entries and snapshots are unchanged. A day
still counts as archived only once that is published.

The test is `SettlementFaultTest.shouldShowCommittedDayCloseWhileSettlementIsStalled`. `AbandonedDayCloseTest`
took `closing` to mean published, so it now also waits for the epoch that publishes the close.
