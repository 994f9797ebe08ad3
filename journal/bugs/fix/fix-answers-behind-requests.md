# FIX answers that misstated an order

An independent test of FIX (a model) got `37=NONE` for a live order behind a resent replace, a cancellation with the
ID of yesterday's cancel, and "no live orders" after an acceptance.

**Cause.** The rejection and the listing did not wait for earlier requests, and cancels were paired with reports by
client order ID alone.

**Fix.** A rejection waits for the request that it names, and a listing for all earlier ones of its shards. A cancel
is paired by order ID too.

**Tests.** `FixRepeatTest.shouldStateLiveOrderBehindResentReplace`,
`shouldNotNameYesterdaysRepeatedCancelInCancellation`, `FixOrderTest.shouldListOrderThatPrecedesMassStatusRequest`.

**Cost.** A mass status waits up to 10 s for earlier requests.
