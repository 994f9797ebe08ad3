# A request from a callback overtook a held request for a new instrument

**Found by** an independent test of recent fixes (a model), by reading the code.

**Symptom.** A `ClientSession` held two requests until a listing added their instruments. The first was refused, and its `onResult` submitted
an order for the second one's instrument. That order was sent before the held one.

**Cause.** The session adopts a listing first, and then releases the [held requests](mass-cancel-behind-unlisted-order.md) one by one. In
between, a new request found its instrument listed, and nothing to wait for. The callbacks that precede the release at a logon had the same gap.

**Fix.** Until the release is complete, a new request joins the queue of held requests.

**Test.** `ListingChangeTest.shouldSendAHeldRequestBeforeOneThatAResultOfTheSameReleaseSubmits`.

**Cost.** Such a request also waits for an earlier one whose instrument stays unlisted, until shard 0 has confirmed the listing.
