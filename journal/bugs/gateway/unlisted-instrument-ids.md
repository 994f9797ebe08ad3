# A gateway with an outdated listing rejected an accepted order over the binary protocol

**Found.** By an independent test of known issues (a model). A gateway that had missed an `instrument add` answered the retry of
a live order with the final `unknown_instrument`. An earlier fix covered only symbols in `RivanneClient`. A market data
resubscription there ended the session with a protocol violation, and a query got the same false answer.

**Cause.** The gateway and `ClientSession` answered from their own copy of the listing.

**Fix.** Both first send shard 0 a linearizable query that matches nothing, whose answer follows every earlier addition. Then they
route the request or reject it; if the query fails, the result is `busy` or `unavailable`. The gateway does the same for an unlisted
firm, for queries and for market data, and `RivanneClient` for queries and order lists by symbol.

**Tests.** `OutdatedListingTest` and `ListingChangeTest`.

**Cost.** Such a rejection takes a round trip to shard 0, needs its leader, and counts against the credential's queries. A request
that waited can be overtaken, and then gets `out_of_order`.
