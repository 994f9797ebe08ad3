# A recovered shard traded and changed positions before `reopen`

An independent test of the operator's tools (a model) found both cases on release 0.4.0, in 2 of 2 runs. A recovered shard applied the scheduled open and uncrossed
the order of a blocked firm, whose cancel it had lost. Another applied a split and a delisting whose withdrawal it had lost, and no command could undo them. By reading,
a volatility auction and one in its random end did not wait either.

**Cause.** Only the gateways and the proposal of a new step knew that the venue was closed. Every cut still repeated the latest step, seals still ended auctions, and each day
close of the catch-up started instrument changes.

**Fix.** The closure is part of each shard's replicated state. A restore or recovery logs it before the catch-up, and cuts bring it to the other shards. Until the operator
confirms, a shard takes no step, and neither starts nor books a change. An instrument with an overdue change is halted, which keeps its book empty. Until the venue is open,
the auctions' time stands still, and each uncross then waits 50 epochs. Announcements are ordered by the closure's revision, so a delayed cut reopens nothing.

A later independent test (a model) cut one gateway off from the ledger. It never heard that the ledger's recovery had closed the venue, and its orders traded. A closed shard therefore refuses
orders itself, as `settlement_lag`.

Orders of a day that the venue had closed before the loss still expire in the catch-up, as they had in the lost history.

`reopen` listed only blocks, limits, halts and bands as possibly lost; a test of the operator's messages (a model) lost a bust, a split and a schedule without a word.
It now names each kind of command with the command that lists it, and prints the steps, day closes and changes that the reopening will cause (`ReopeningForecast`).

**Test.** `VenueClosureTest`, the outage `VENUE_CLOSED` of `PhaseTableTest`, and `ScheduleRecoveryTest`.

**Cost.** `auction end` and a change for the open day take effect only with the reopening. One more entry type in the shards' logs.
