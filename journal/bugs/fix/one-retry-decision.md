# Retries across a close that were still wrong

**Found by.** An independent test of the retry rules (a model), on real processes, and the exemptions in `RetryModelTest`.

**Cause.** Three classes answered a request in turn, and only the last one recorded a refusal. The shard knew nothing of another interface's request that had no event, or whose day was archived.

**Fix.** `RetryGuard.decideRequest` now decides every request that is not certainly new, and `recordDecision` records every answer. It asks `TradingDays` about archived days, because entries of
cluster versions 4 and 5 replay through the same checks.

| Symptom | Fix | Test |
|---|---|---|
| A retry that was refused for its delay or its time executed when it was sent again, and any refused retry did so on the next day | A refusal is recorded whatever caused it, if the evidence that it may be a retry can expire. It lasts until the request has a confirmed final result. A gateway that gives `busy` itself leaves the original unconfirmed. | `RetryModelTest`, `FixRebuiltRetryTest` |
| An archived request of another interface executed again over FIX | `UnnumberedRequests` keeps hashes. Beyond its limits and before the upgrade, the bug [stays open](permanent-refusals.md). | `TransactTimeTest`, `FixRebuiltRetryTest` |
| A lost change from a fast clock hit the next day's HTTP order. The model showed the same for an HTTP cancel without a day. | `LateChanges` compares no clock if an earlier day had the ID, and refuses | `TransactTimeTest` |
| A duplicate of another interface, or an order whose cancel came first, executed over FIX | `IdRejections` keeps the duplicate. A session's confirmation of a cancel no longer freed its order's ID, which was [undone](permanent-refusals.md). | `EarlierDayRequestTest` |
| A rejection changed after a reuse of its ID. An executed order's retry without a day even became `duplicate_client_order_id`. | The rejection is stored, and the search prefers a use with equal terms | `RetryModelTest`, `TradingDaysTest` |
| `cancelled_before_arrival` became `unknown_instrument` | The cancel records whether the rejection for the letter case came first | `ReferenceRejectionsTest` |
| A cancel's time in whole seconds preceded its order's | Such a time stands for its whole second, if that follows the day's open | `TransactTimeTest` |
| A cancel with the IDs of one from before the upgrade was refused | The session's confirmed reports confirm that one | `TransactTimeTest` |
| Two lost results withdrew a confirmation | The session keeps its last ended range for each shard | `FixRebuiltRetryTest` |

## Archived requests of other interfaces

An exact answer needs every archived ID (see below), so bounded memory must refuse some new requests.

| Option | Verdict |
|---|---|
| Refuse every ID up to the firm's highest | Stops every FIX engine with random or restarting IDs at the first archiving after the upgrade |
| Scan the day when it is archived | Suspends the shard for a read of the whole day |
| Hashes alone | Exact for a firm's occasional manual orders, but nothing bounds them |
| The session's reports alone | A session gets the reports of all its firm's interfaces, but one manual order would stop a new session |
| Hashes up to a limit, and then the reports | Chosen at first, but it [locked ordinary firms out](permanent-refusals.md). Only the hashes remain. |

**Wrong guesses.** An event's sequence seemed to be available in a search, but only a full decode set it, so replicas could have differed. `PackedBlockTest` now compares it.
Only a closed day's records seemed to matter; the model found a duplicate of yesterday's ID that was rebuilt on the same day. It also found that a cancel without a day took the fast path, around the decision.
A rejection that `IdRejections` had no capacity for first became `unknown`. That withdrew rejections which it had given before, and `ScheduleRecoveryTest` failed. It is now given without a record, so a reuse of its ID can change it.

**Cost.** A request of another interface tests one bit. A shard hashes its first 8,192 such requests, and up to 65,536 with those of FIX firms. A FIX request is up to 14 bytes longer, and a session's state
up to 5 bytes for each shard. [FIX](../../../docs/firms/fix.md#repeats) lists the new refusals.

## What no shard can tell

- **A request that names today.** Run A sends an order without a day on day 1, and retries it with `trading_day` 2. Run B sends the same bytes, and means a second order. The shard must answer both alike.
  Naming the day is the only way for a firm with random IDs to trade after an archiving, and the remedy for every refusal above, so B must execute.
  `EarlierDayRequestTest.shouldNotExecuteARetryThatAddsTheOpenDay` stays expected to fail.
- **Reports that a session skipped under an earlier release.** Its state has a position, but no start. It counts as having all reports up to that position. Otherwise no engine that restarts its IDs
  could trade after an upgrade. So such a session can repeat another session's request from before the upgrade whose report it never had.
- **An order and its change that were both lost.** If no earlier day has the ID, only a clock dates the change. It passes if that clock agrees with the shard's within 240 s, which a fast clock does after a delay of its lead.
  A change without a time or a day passes too, because it has the bytes of a new one.
- **Answers after an archiving.** Two archived days can have the same highest ID and any of 2^n sets of lower ones. Telling `order_not_live` from `unknown_order`, answering a query, or repeating a result
  tells those sets apart, so it needs n bits for n orders, for good. Archiving exists to free those. A wrong `order_not_live` would claim an order that never existed. Both answers say that nothing is live, and both use the ID up.
