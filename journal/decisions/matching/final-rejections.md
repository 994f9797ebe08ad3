# Final rejections of unlisted firms and instruments

**Problem.** A request that was rejected as `unknown_instrument` or `unknown_firm` executed if an attempt arrived after the addition. Three
fixes had [narrowed](../../bugs/client/delayed-attempt-after-an-addition.md) that. None could end it, because a delayed attempt and the
documented "retry after the addition" have the same bytes. We gave up that retry.

**Rule.** Nobody gives either rejection before a shard has stored it, unless no addition can create the firm or instrument.

| Rejection | Stored by | Ordered with the addition by |
|---|---|---|
| `unknown_firm`, and a cancel during an unfinished addition | The instrument's shard | That shard's log |
| `unknown_instrument`, by symbol or ID | Shard 0 | Shard 0's log, which has every addition first. The operator's command then copies the rejections to the instrument's shard, and only then opens it. |

**Options that lost.** All by reasoning; the sizes are computed, not measured.

| Option | Why it lost |
|---|---|
| Record `unknown_firm` in the history, like any rejection | My first plan, and ten lines. But the tables of highest IDs are arrays by firm: one order of firm 999,999 takes 17 MB in each table of each replica. |
| Append the copied rejections to the history when the instrument opens | The leader's verdicts assume that only requests use IDs. A request in flight behind the opening would already be marked as new. |
| Remove a rejection when its day is archived | A repeat that names no day would execute after a later addition. Shard 0's archived IDs do not bound those of the instrument's shard. |
| Fold archived rejections into a highest ID for each firm | 40,000 bounds to copy at each addition, and one typo would make a firm with two series of IDs name its day for good. |
| Fold them into a Bloom filter | A hash on every order of an added instrument, and no way to tell a FIX engine's reused ID from a repeat. |
| Send the request through shard 0's queue | Its sequence belongs to another shard, and "it is listed now" is a refusal that the client would retry on shard 0. |
| A request stamped with the listing's size | HTTP and FIX repeats have no stamp. |

So rejections are kept for good, and a daily quota bounds the growth: at most 4 MB a day on shard 0, and 0.25 MB on another shard. Storing
travels as a query, because the listing barrier that it replaces was one at all three callers.

**Wrong guesses.**

- That a failed attempt to store is `unavailable`. It may have used the ID, so after it has reached a shard it is `unknown`.
- That symbols can be compared exactly. The command line resolves `late` to `LATE` once that is listed, so the copy ignores case.
- That a repeated copy is harmless. `late` can be stored after `LATE` is open and has executed that ID, so an open instrument ignores copies.
- That a credential for other firms can get `unknown_firm`. Nothing is stored for it, so it now gets `not_authorized`.

**Cost.** A plain order tests one empty bit set. A session's requests for wrong symbols take one commit each, in turn. `replay` refuses a file
with an unlisted name, because sending it would use its IDs.

**Tests.** `ReferenceRejectionsTest`, `FinalRejectionTest`, `OutdatedGatewayTest`, and the simulator's `AdditionRacers`.
