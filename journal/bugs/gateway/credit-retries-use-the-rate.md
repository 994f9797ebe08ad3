# The venue's retries of `credit_pending` used up the firm's order rate

**Found by.** An independent test of credit limits (a model), at release 0.4.0.

**Symptom.** With a rate of 5 a second, a single order above the cap ended as `rate_limited`.

**Cause.** The client library, which FIX and HTTP use too, repeats such an order about ten times before the count. The gateway charged each attempt.

**Fix.** Each `CREDIT_PENDING` answer lets one request of the same session, shard, sequence and firm pass without a permit, for 1 s. So each executed order has been charged exactly once.

**Rejected, without a measurement.** Returning the permit would let a firm send its whole burst again in each round trip, and another order could take that permit.

**Test.** `CreditScenarioTest.shouldChargeAnOrderThatWaitsForCreditToTheOrderRateOnce` failed before.

**Cost.** One test of an empty map for each request, not measured.
