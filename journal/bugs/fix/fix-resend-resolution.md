# FIX recoveries that did not finish

Independent tests (models) found three: a resent order for an unopened instrument withheld later reports, resent
orders used up a rate limit, and a Logon after a restore had too low a number.

**Cause.** `unknown_instrument` restarted the resolution. A stale order was submitted again only to read its result. A
restored session kept its old outbound number.

**Fix.** `unknown_instrument` and `unknown_firm` end the resolution. The answer is `unknown`, because no shard records
them. After a restore the number jumps by 100,000,000.

**Tests.** `FixResendTest`, `ReopenTest.shouldContinueAFixSessionAboveTheSequencesOfTheAbandonedHistory`.

**Cost.** Sequence numbers last for at most 20 restores without a reset.

The case under a rate limit has [its own entry](fix-stale-rejection-id.md).
