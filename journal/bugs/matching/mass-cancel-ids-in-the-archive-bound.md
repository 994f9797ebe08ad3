# An operator's mass cancel blocked a firm's rising IDs

**Found by** an independent test of matching (a model).

**Symptom.** A firm used the IDs `A-1`, `A-2` and so on, and the operator cancelled all its orders under `M-1`. Once that day was archived,
`A-3` got `trading_day_required` on every shard, on every later day.

**Cause.** A mass cancel of all instruments has its own ID space, but raised the one bound on the firm's archived IDs.

**Fix.** From a firm's first such mass cancel on, the shard also tracks the highest of its other IDs, which bounds its other requests.

**Wrong guess.** Leaving those IDs out of the firm's highest ID looked simpler. But the search for an unindexed ID stops at any higher one in a
block, so it would have missed a duplicate.

**Test.** `TradingDaysTest.shouldPassRisingIdsAfterAnArchivedMassCancelWithAHigherId`.

**Cost.** A flag in each batch of requests, a new section of the shard's snapshot, and a second bound for each closed day. A bound that an
earlier release has raised stays. A mass cancel of one instrument shares that instrument's IDs, and still counts.
