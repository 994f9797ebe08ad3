# An outdated listing rejected an accepted order

A review of the journal (a model) found it, and an independent test (a model) reproduced it. A gateway that was paused or
cut off during `instrument add` answered the HTTP retry of a live order with a final `unknown_instrument`.

**Cause.** The client library, which also serves HTTP and the command line, rejected a symbol from its own copy of the listing.

**Fix.** `UnlistedRequests` holds such a request until a linearizable query of shard 0 returns. That shard records each
addition first, and its announcement precedes the answer on both connections. The request is sent if the symbol has
appeared, rejected if not, and refused if the query fails. `RetryResultTest` covers the three cases.

**Cost.** A wrong symbol takes a round trip to shard 0. While that shard is down, it gets `unavailable` after `requestTimeout`.

**Still open.** The binary protocol and `ClientSession` reject an unlisted numeric instrument ID without that check.
`OutdatedListingTest` is expected to fail for the gateway's part.
