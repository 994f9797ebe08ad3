# HTTP reads, commands and FIX denied an instrument or firm that existed

**Found by** an independent test of recent fixes (a model).

**Symptom.** A gateway that had missed an `instrument add` or `firm add` answered reads of a live order with 400 "does not exist".

**Cause.** The routes checked the names against the session's copy of the listing, before the library could confirm it with shard 0.
So did `order query`, `order list` and `book`, and the library's two subscriptions. The commands that send orders rejected a new symbol that
was typed in another letter case, and `GET /v1/instruments` omitted it. FIX rejected any request for the symbol, and the firm's Logon.

**Fix.** Each calls `RivanneClient.confirmListing` before it denies a name. `replay` leaves that to
[the library](../command-line/replay-denies-added-symbol.md). `GET /v1/instruments` takes the instruments from the shards' answers that give their states.
FIX pauses its input at an unlisted symbol, which keeps the order of requests, and sends the same query (`ListingBarrier`).

**Tests.** `OutdatedGatewayTest`, `FixListingTest` and `ListingChangeTest`.

**Cost.** Such a denial takes a round trip to shard 0. Without that shard, the answer is 503, exit code 1 or `unavailable`, and an
unlisted symbol pauses a FIX session for 2 s in each 10 s.
