# The gateway's own cancels in a firm's ID space

Independent tests (models) found that one stale FIX rejection made a firm's rising IDs fail with
`trading_day_required` after the archive, and that 600 resent orders used up a firm's order rate.

**Cause.** The cancel that used an order's ID up had a random ID of 9 characters, which became the firm's highest. The
order was then submitted again only to read its result.

**Fix.** The cancel names itself, under the order's ID. In an entry with a new flag, a shard records that as
`cancelled_before_arrival`, which also answers every later request under the ID. So there is no second ID and no
second submission. An original that arrives first is no longer cancelled.

**Options that lost.** A fixed low ID could be one of the firm's live orders. Without the new rule, a repeat of the
stale order would be rejected as a duplicate.

**Tests.** `FixDayOpenTest.shouldAcceptUndatedRisingIdAfterStaleRejectionIsArchived`, `FixResendTest`,
`MatchingRulesTest.shouldRepeatResultOfCancelThatNamesItself`.

**Cost.** A cancel that names itself got `unknown_order` before. A resent order that did reach its shard is still
submitted once, to compare its content, and counts against the rate, which [cannot refuse it](fix-reports-behind-rate-limited-repeats.md).
