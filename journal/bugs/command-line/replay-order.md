# `replay` ran cancels ahead of undecided rows, and never finished under a rate limit

**Found by** an independent test of the command line (a model).

**How it showed.** Under a rate limit, a mass cancel executed while earlier orders were `busy`. The second replay entered
those orders, got the mass cancel's first result, and exited 0 with 90 orders live. A file that needed longer than
`--timeout` stopped at about the same row each time.

**Cause.** The client gives an expired request a last attempt that does not depend on its predecessors, so that a trader's
cancel is not lost behind refused orders. And the timeouts of up to 8,192 rows started together.

**Fix.** `replay` uses the client's new `strictOrder`. Last attempts go one at a time, and nothing follows an undecided
request of its instrument. A timeout starts again with each decision on its shard, or on any shard under a rate limit.
Holding rows back in the pipeline was my first idea, but thousands of them are already in the client by then.

**Tests.** `ReplayOrderTest` got 111 of 151 rows accepted at 0979fb3c.
`RequestDeliveryTest.shouldSendNothingBehindAnUndecidedRequestOfItsInstrumentInStrictOrder` failed, with an executed cancel,
as long as last attempts were concurrent.

**Cost.** After an outage longer than `--timeout`, the rest of an instrument's rows wait for the next replay.
