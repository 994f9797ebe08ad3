# A buy and a sell above the credit cap replaced each other's reservation

**Found by.** Simulation seed 43005794 at commit 959f98ea. No release had the bug.

**Symptom.** On a healthy cluster, six orders of two firms got `CREDIT_PENDING` for 30 s, although each fitted within its firm's net limit.
A log of the refusals and counts showed that the ledger kept granting reservations, and that no order used one.

**Cause.** A shard keeps one reservation for each firm, and any refused order replaced a granted one. The client's retries alternated between buys and sells.
Each grant was for the side that had just timed out, so the next order was refused and replaced it: a livelock. No answer was wrong.

**Fix.** Only an order of the same side replaces an unused grant. That cannot cycle: the order is refused only if it is larger than the reserved one,
or if the exposure or the limit has changed since. The bound on exposures is unaffected, because the rule only omits a request to the ledger.

**Cost.** After an abandoned grant, an order of the opposite side above the cap waits until the grant expires, at most 2 s.
Reservations are still not queued, so continuous refusals on one side can delay such an order for longer.

**Rejected, without a measurement.** Never replacing a grant would add that delay to an order whose own grant has become too small.
One reservation for each side would remove the delay, but both raise the gross exposure, and the report format and the model would change.

**Test.** `CreditLimitTest.shouldAcceptABuyAndASellAboveTheCapWhoseRetriesAlternate`, which fails without the fix.
