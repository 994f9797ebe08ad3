# FIX repeats are identified by TransactTime, not dated by clocks

**Problem.** FIX has no field for the trading day, and a `ClOrdID` may return on the next day. The gateway estimated when a request was created from
the initiator's clock offset, and compared that with an estimate of the day's open. Three rounds of fixes had grown this to eleven tuning
constants, a read-ahead of 4 MiB and a log entry for clock steps. Six tests still showed a second execution or a needless `unknown`, each with a proof that
two histories give the gateway the same bytes.

**The wrong guess** was that the gateway has to decide. The proofs hold only for it. The shard's log has the original, so it can compare the
repeat with it, and [the objection](../../bugs/fix/fix-step-between-connections.md) to a highest `TransactTime`, that a gateway's save can miss requests, does not apply.

| Option | Verdict |
|---|---|
| More clock heuristics | Cannot end the kind |
| `ClOrdID` unique over all unarchived days | Exact, but breaks every engine that restarts its IDs daily |
| The session's day | A Logon and an order that are delayed across the close join the new day, and `NonStopSession` would end |
| `TradeDate` (75) names the day | A trading day has a number, and no date. Tag 7005 names it instead. |
| Equal `TransactTime` alone | A request that was rejected as a duplicate has no event, and would execute on the next day |
| **Equal `TransactTime`, and the firm's highest value at each close** | Chosen; [the rule](../../../docs/firms/fix.md#repeats) |

**What the first design got wrong.**

- It checked the open day for duplicates first. An accepted order that is resent after today has reused its ID would then be rejected as a duplicate. The use with the same `TransactTime` must come first.
- It said nothing of `OrigClOrdID`. A cancel that never arrived is above the bound, but may still mean the closed day's order. So a request carries the earliest day on which it can have arrived, and an
  ambiguous cancel gets `unknown`. The earlier answer, `order_not_live`, was wrong if the cancel meant the live order.
- An expiry report precedes the announcement of the day. Holding only that shard's requests failed: a mass cancel reached the other shard
  with the closed day, and got `unknown`. So all shards' requests still wait for the announcement, and a disconnect now limits that wait to 0.5 s. Before, a cancel could wait 3 s while its closed connection lasted 1 s.

**What it costs.** A repeat with a new `TransactTime` and no `PossResend` that arrives after the close is a new request. Before, it was a repeat if its time preceded the
open. FIX defines `PossResend` for exactly that message. Treating every `PossDupFlag` like `PossResend` would also catch an application that sets that flag itself and loses the message in
a gap, but it would refuse the orders that any engine stores between its Logon and the answer. So the flag counts only outside a requested resend, as before.

Two answers that the clock inference could decide are now `unknown`: a reused ID that a paused gateway reads before the notice of the close, and one from an engine whose clock
has stepped back behind its last request of the closed day. Deciding either needs a clock.

**The same change** sends `OrderID` to the shard, which records the rejection, and marks a resent order as one that must not execute. That removed the gateway's lookup before a cancel,
its second check for a repeat, the cancel that named itself, and the per-session exemptions from the order rate.

**Tests.** `FixDayOpenTest`, `FixNewDayLogonTest`, `FixVenueClockTest`, `FixRepeatTest` and the seeded `FixRandomizedCloseTest`.
