# FIX reports that wait behind rate-limited repeats

**Found by** an independent test of FIX (a model). This is still open, and no fix was built.

**Symptom.** A firm that exceeded its order rate repeated 30 accepted orders with `PossResend`, and cancelled one. The cancel executed at once, but its report and the shard's later fills
arrived 23 s later, when the overload ended. Nothing was lost.

**Cause.** The gateway reads a first result by submitting the order again, which counts against the rate and is retried without a bound. A cancel's report waits for the answers to
earlier requests, and the shard's later reports wait for it.

**Options.** Answering `unknown` after a few refusals would withhold the first outcome that a resend is promised. Letting the report overtake would break the order of answers. The query's result cannot
replace the submission, because only the shard compares a repeat's content with the original's. A fix needs a request that reads a first result, cannot execute, and is exempt from the rate.

**Test.** `FixResendTest.shouldReportCancelBehindRepeatsThatExceedOrderRate` is expected to fail.
