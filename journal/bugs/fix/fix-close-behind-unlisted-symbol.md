# FIX messages behind an unknown symbol were dropped at a close of the socket

An independent test of FIX (a model) sent an order with a mistyped symbol, a mass cancel and a Logout, and closed the socket. The mass
cancel was not executed.

**Cause.** The session [pauses its input](../gateway/reads-on-an-outdated-gateway.md) until a shard confirms the listing, and discarded that input at the close.

**Fix.** A closed connection ends the pause as its timeout does, and the held messages are processed.

**Test.** `FixListingTest.shouldExecuteRequestsBehindUnlistedSymbolIfConnectionCloses`.

**Cost.** None. The request with the unknown symbol is refused as `unavailable`.
