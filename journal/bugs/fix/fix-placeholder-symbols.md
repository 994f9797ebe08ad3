# FIX orders for a new symbol NA or NONE

A reading of the code (by a model) suggested it, and `FixListingTest` showed it. A gateway that had missed the addition of an instrument named `NA` or `NONE`
rejected its orders as `unknown_instrument`.

**Cause.** `ListingBarrier` skipped every symbol that engines also send as a placeholder.

**Fix.** It skips a placeholder only in a mass cancel or mass status for all orders, which must not depend on shard 0.

**Cost.** Any other request with a placeholder waits for shard 0, as for any unlisted symbol.
