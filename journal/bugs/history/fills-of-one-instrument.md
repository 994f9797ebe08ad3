# The fills of one instrument needed every shard

Found by an independent test of HTTP and the command line (a model). `GET /v1/fills?instrument=S` answered 503 while an
unrelated shard was down.

**Cause.** `FillPager` read all shards, whatever the filter.

**Fix.** It selects shards as the command line does, and leaves the cursor of the others unchanged.

**Test.** `FillPagerTest.shouldAskOnlyTheShardOfTheSelectedInstrument`.

**Cost.** A cursor that is reused without its filter now returns the other shards' fills from its first epoch, which it
used to skip.
