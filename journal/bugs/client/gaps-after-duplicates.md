# One refusal cost a round trip for each later duplicate

**Found by** the work on [late refusals](../../decisions/gateway/refusals-on-arrival.md) (a model).

**Symptom.** With `retryRefusals` and 2% of resent requests, a session that had been refused once kept getting `out_of_order` for as long as its flow lasted, and fell ever further behind.

**Cause.** A shard answers a duplicate behind a refusal with its first result, but does not decide its sequence. The client sent the others again under their old sequences, and the one after each answered duplicate
required a predecessor that would never be decided. So a round advanced only to the next duplicate: about 50 requests, for a round trip of seconds on a shard that is behind.

**Fix.** `ShardSender` renumbers a window that has such gaps before it starts again. The new sequences follow all earlier ones, so they enable no old attempt, and the first one that is decided bars all of those.

**Test.** `RequestDeliveryTest.shouldRecoverFromOneRefusalAtOnceAlthoughDuplicatesFollowIt` took 9,007 attempts without the fix, and takes the least possible 2,101.

**Cost.** One pass over the window at such a restart. A request that waits for credit and is renumbered pays its firm's order rate once more.

**Wrong guess.** The first design of the retries knew these gaps, and bounded the attempts that they waste, but not the round trips.
