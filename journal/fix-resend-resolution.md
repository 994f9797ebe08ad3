# FIX recoveries that did not finish

Independent tests (models) found three: a resent order for an unopened instrument withheld later reports, resent
orders used up a rate limit, and a Logon after a restore had too low a number.

**Cause.** `unknown_instrument` restarted the resolution. A stale order was submitted again only to read its result. A
restored session kept its old outbound number.

**Fix.** `unknown_instrument` and `unknown_firm` end the resolution. A cancel that has used the ID up proves the order
stale. After a restore the number jumps by 100,000,000.

**Tests.** Only the testers' scripts on real processes; the project has no test of these yet.

**Cost.** Sequence numbers last for at most 20 restores without a reset.

A last change of `OrderSubmitter` is not included, so the case under a rate limit counts as open.
