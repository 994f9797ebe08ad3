# An unopened instrument stopped its shard's market data

**Found by.** Independent test of the clients (a model).

**Symptom.** A subscriber to all instruments got nothing from a shard while one of them was listed but not open.

**Cause.** The leader refused a page unless every selected instrument had a book.

**Fix.** Such an instrument gets an empty snapshot, and the leader observes its book from the entry that opens it.

**Tests.** `MatchingRoleTest.shouldServeMarketDataBeforeAndAfterASelectedInstrumentOpens`.

**Cost.** None.
