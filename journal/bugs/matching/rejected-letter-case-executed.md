# A request that was rejected for its symbol's letter case executed on a retry

**Found by.** An independent test of the clients (a model).

**Symptom.** HTTP rejected an order for `rv0001` as `unknown_instrument`. `order submit`, which resolves the letter case, executed the same request.

**Cause.** Shard 0 stored the rejection under the exact symbol. Only an addition copied it to the instrument's shard, so it never bound an instrument that was listed already.

**Fix.** The gateway sends such a rejection to the listed instrument's shard, which from cluster version 6 stores it for that instrument. A result that the ID already has there takes precedence.
Resolving the letter case on every interface was the other option, but HTTP promises case-sensitive symbols.

**Test.** `FinalRejectionTest.shouldRejectARetryWithTheListedLetterCaseUnlessItsIdHasAResult`.

**Cost.** After a wrong letter case, the corrected request needs a new ID.

**Regressions.** An independent test (a model) found two. The shard assumed that nothing had executed before a stored rejection, so the retry of an archived, filled order got `unknown_instrument`.
And the precedence of an ID's result applied to every rejection, so a later cancel turned `unknown_instrument` into `cancelled_before_arrival`. A rejection now records whether its cause was the letter case.
Only such a one yields to an earlier use or to an archived day, and not to a cancel of its own day (`ReferenceRejectionsTest`).
