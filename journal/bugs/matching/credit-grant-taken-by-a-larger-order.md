# Two orders of one side released each other's credit for ever

- **Found by** an independent test of the hard credit limit (a model), before its release.
- **Symptom.** A firm retried a buy that fitted and one that did not, half a second apart. Both stayed `credit_pending` for 20 attempts.
- **Cause.** A grant was kept for its order only during the count that brought it. The larger order then took the reservation, and lost it again before its totals could reject it.
- **Fix.** An order that has taken the reservation from one that did not fit keeps its grant until it uses it or it expires.
- **Wrong guess.** Protecting every grant that long made a larger order wait behind any abandoned one, which `CreditLimitTest` forbids.
- **Test.** `CreditBoundTest.shouldDecideTwoOrdersOfOneSideWhoseRetriesAlternate`.
- **Cost.** Behind such an order, if it is abandoned, a larger one of that side and shard waits for up to 2 s.
