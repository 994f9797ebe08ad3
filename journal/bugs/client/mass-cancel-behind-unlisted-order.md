# A mass cancel overtook an order for a newly added symbol

**Found by** an independent test of recent fixes (a model).

**Symptom.** While its gateway lagged behind an `instrument add`, one thread sent an order for the new symbol and then a mass
cancel of all instruments. Both were accepted, and the order stayed live.

**Cause.** The library held the order, without a shard or a sequence, until the listing was confirmed. The mass cancel left at once.
`strictOrder` had the same gap: a held request that ended without a final result blocked nothing.

**Fix.** `HeldRequests` keeps such a mass cancel behind the held requests, and every later request behind the mass cancel, which would
otherwise cancel it. With `strictOrder`, an undecided held request blocks its instrument and every mass cancel of all instruments.
HTTP and the command line use the library. A request that waits in a gateway has a sequence, so a shard refuses it once it is
overtaken. FIX pauses all input at an unlisted symbol.

Refusing the held order instead would not delay the mass cancel, but `replay` would then answer a misspelled symbol with
`out_of_order` or `unknown_instrument` by chance.

**Tests.** `ListingChangeTest`.

**Cost.** Behind a request for an unlisted symbol, a mass cancel and its successors wait for a round trip to shard 0, or for the query's
timeout if that shard is unavailable.
