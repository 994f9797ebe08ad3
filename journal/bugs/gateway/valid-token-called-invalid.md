# A gateway with an old copy of the credentials called a valid token invalid

**Found.** By an independent test of the clients (a model), in 2 of 2 runs. A gateway that was cut off from the ledger answered a new token with 401 and session
error 1, at which Java clients end for good.

**Cause.** The gateway answered from a copy of any age. The simulator's checker allowed that for a gateway that had not confirmed the change.

**Fix.** `UnknownTokenCheck` calls a token invalid only if the gateway has seen its revocation, or if a linearizable read that began after the token arrived lacks it.
Otherwise the answer is `UNAVAILABLE` or 503, after at most 2 s. FIX logs on through the binary protocol. All waiting tokens share one read in each 100 ms,
so wrong tokens cannot load the ledger.

**Test.** `RevocationTest.shouldCallNoTokenInvalidWithoutReadingTheLedger`. `CredentialChecker` now forbids the refusal of any committed, unrevoked token on every gateway.

**Cost.** A wrong token is refused up to 100 ms later, and is retried while the ledger has no leader.

**Rejected.** Asking `isLedgerUnreachable`, which leaves the first 5 s of a partition wrong.

**A regression.** The first fix answered a message right behind a wrong token with a protocol violation, which `ClientAccessTest` found. Such messages now wait for the verdict.
