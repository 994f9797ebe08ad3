# The retry rules refused ordinary FIX firms for good

**Found by.** An independent test of the retry rules (a model), on real processes, with release 0.4.0 as the control. No release has the bug.

**Symptom.** Without any fault, 15 to 20 of 20 new orders got `unknown: trading_day_required` on every day after an archiving. An upgrade with an overnight archiving was enough. So were a new `SenderCompID`,
1,100 HTTP orders of the firm, or one HTTP order on a busy shard. Cancels were refused too.

**Cause.** [The previous fix](one-retry-decision.md) refused whatever might repeat an archived request without a hash, unless the session had had all reports. The evidence was the firm's highest archived ID,
which covers nearly every random or restarting ID and never expires. The wrong guess was that ordinary sessions have all reports: an archiving itself makes a disconnected session skip some.
`RetryModelTest` allowed exactly those refusals, so it could not show their cost.

| Refusal | Fix | What becomes possible again, as in 0.4.0 | Tests |
|---|---|---|---|
| Any ID up to the highest archived one | Only a stored hash refuses. The upgrade's ID bounds and the sequences of unrecorded requests are deleted. | A retry with a new `TransactTime` executes again if its original is archived, and is from before the upgrade or beyond the hash limits | `TransactTimeTest`, `FixRebuiltRetryTest` |
| A cancel, or a FIX replace, of today's order of another interface | Only a retained day's use of the ID counts | After an archiving, a lost cancel without a day or a time can hit a later order under its ID. So can a lost FIX change from a fast clock that its delay offsets. | `TransactTimeTest` |
| A daily cancel or mass cancel, once it had been refused | Its record ends at the close | Its retry executes on a later day, once the first result is confirmed or forgotten | `TransactTimeTest` |
| A mass cancel equal to a FIX one from before the upgrade | That one counts as confirmed | A retry with a new `TransactTime` executes, if both a close and the upgrade precede it | `TransactTimeTest` |
| An ID that the session's own cancel had used up | The confirmed result frees it after the close. A FIX cancel from before the upgrade counts as confirmed. | A lost order executes after the close, for the first time, if that session sends it with a later `TransactTime` than the cancel's | `EarlierDayRequestTest` |

## The trade-off

In each row the new request and the retry have the same bytes, and the shard has the same state, so one of them gets the wrong answer. The retry needs a lost message, a close, and a sender that does not
keep its `TransactTime`, day or order of requests. The refusal needed nothing, and hit firms that followed the manual. `PossResend` or the first day in tag 7005 avoids each wrong execution over FIX.

| Option | Verdict |
|---|---|
| Repair each gap in the report ranges | A new session of a firm with archived requests lacks their reports in fact, so it stays locked out |
| Let the refusal expire after some days | The firm still cannot trade on those days |
| Keep every archived ID | Exact, but unbounded, and impossible for days that were archived before the upgrade |
| **Refuse only on a record of that request** | Chosen |

`RetryModelTest` exempts those executions (`isForgotten`, `meansOnlyUse`, `hasCancelledFirst`), and now demands that the new orders execute. The first, second and last row have tests that are expected to fail.
`ReportRanges` stays, because it confirms the FIX requests of the retained days before the upgrade. It no longer overlooks a gap after the position of an earlier release's session, which only the archived days needed.

**Open.** An order that was refused as a possible retry stays refused, with equal ID and terms, until it is sent with tag 7005. So does any request that equals a stored hash.
