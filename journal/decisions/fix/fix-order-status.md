# One status for a FIX order, and the fields that change its meaning

## Problem

A check of `6b81d4e` pipelined a cancel behind a replace that was rejected. The cancel's rejection said
`37=NONE|39=8|102=0` while the order rested, and it came before the replace's rejection. A firm that
believes that has a live order that it does not know of. Comparing each source of a status found more:

| Case | One answer | Another |
|---|---|---|
| Expired at the day's close | Report `39=C` | Every later answer `39=4` |
| Ended by a replace to at or below its fills | FIX `39=2` | Java client, HTTP and CLI `cancelled` |
| Cancel that names an earlier ID | `102=0`, too late | `39=0` in the same message |
| Invalid or refused order under a live `ClOrdID` | `39=8` | The order rests |
| Status of a rejected ID | FIX `unknown_order` | The real reason elsewhere |
| Answer while reports are in transit | The query's newer status | Older reports after it |

The Java client, HTTP and CLI print one `OrderStatus` from one query, so they cannot differ. FIX derived
its own from quantities, and has two sources that travel on two connections: queries and reports.

Separately, a list of forbidden tags let `167=OPT` or `15=EUR` trade as a plain order, and a cancel's
`Side` and `OrderID` were never read.

## Which status is right

| Case | Option | Verdict |
|---|---|---|
| Expiry | A fifth `OrderStatus` | Released clients treat an unknown code as a protocol violation. Not built. |
| | **`cancelled` with its cause, which FIX spells `C`** | One appended field in a query's details |
| Replace | `filled` everywhere | Closer to FIX custom, but changes the documented answer of three interfaces. Not built. |
| | **`39=4`** | Changes one undocumented value. `TrackedOrder` now holds an `OrderStatus`. |

## Finding the order behind a rejected request

Neither side knows enough alone. The shard's history has the original ID of each request that it
rejected, but none that the gateway rejected or refused. A connection knows those, but nothing from
before its Logon. So both follow the chain: the shard for 16 IDs, and the connection for its last 2,048
failed requests. `OrderID` is the last resort. The stored session keeps the last 32 failed replaces, or
a cancel without `OrderID` would get "unknown order" after a reconnect. They are saved with the inbound
sequence, so each is either stored or requested again. Recording them in the shard instead would use up
their IDs, and is impossible for a refused one.

## Ordering

Sending rejections in request order fixes the reported case only. The report of a later, accepted cancel
still overtakes a rejection that waits for its query, and a status can still be ahead of the reports.
`AnswerSequencer` therefore makes an answer wait for the report sequence that its query reflects, and the
report of a later cancel or replace wait for the answer. Those two would deadlock when the query already
reflects the later request. But a relay that has reached that report has sent all earlier ones, so the
answer then leaves with the relay's state. New orders' reports and fills have no such wait of their own.
Refusals skip the queue, or an unknown result would hold them for a whole outage.

**Wrong guess: "the relay's state is what the initiator knows."** After a reconnect the relay replays
reports that the initiator already has. A new rule in `FixFailoverTest`, that each cancel rejection
repeats its order's last status, failed on seed 4 with `39=0` after `39=4`. An answer now waits for the
applied sequence, not the delivered one, and a possibly repeated report releases none. Seeds 3 to 27 pass.

## Side and OrderID of a cancel

| Option | Cost |
|---|---|
| Check in the shard | A new rule and new fields in the log and history, for FIX alone. The other interfaces document that a cancel ignores its side. Rejected at first; see below. |
| Query before every cancel | Queries ran at 900 to 1,700 a second in [an earlier measurement](fix-order-totals.md). Not built. |
| First design: check against the connection's reports and pending requests; otherwise query | One query for an order from before the Logon, during which that shard's later requests wait. |

Three alternating runs of 2,000 cancels in batches of 200, from a Python initiator on 4 shards at a load
average near 40, took 0.60, 0.50 and 0.46 s for known orders, and 0.81, 0.66 and 0.96 s after a new Logon.
The second figures include the query for each report's totals, which was needed before too.

**Wrong guess: "the check cannot go stale."** Two cases escaped it: an order that another connection
enters between the query and the cancel, and a cancel pipelined behind a request that reuses the ID of a
live order which this connection has not seen. The second design, which is the current one:

| Field | Check | Cost |
|---|---|---|
| `Side` | In the shard, through the option bit that a mass cancel already had. `6b81d4e` cleared it in every cancel, so its entries replay unchanged. | One byte in the log and history for a FIX cancel, and no query any more |
| `OrderID` | In the gateway, which submits only once a report or a query has shown that order under `OrigClOrdID`. Within a day no other order can get that ID. | A request with an `OrderID` waits for the pending request that it names, and for a query. Not measured. |

An `OrderID` in the shard would add a field to every binary request. Without it, one case remained: a day
closes, another connection gives the `ClOrdID` to a new order of the same side, and the request either has a
resend flag or is checked against reports that do not show the expiry yet.

The shard already lets a late request change only the order that had the ID on the request's day. So the request
now takes the day that the query gave for its order. Reports carry no day, so the check without a query also needs
`OrderDays`: the lowest order ID that a result or query has shown for the day on each shard. Querying always would be
as exact, but would cost every cancel with an `OrderID` a round trip, during which its shard's later requests wait.

## Fields

A list of forbidden tags fails open, so `FieldRules` lists the allowed ones, from a pass over every field
of the four messages in `FIX44.xml`. Rejecting every unread field would refuse ordinary engines, which send
`HandlInst`, parties, `167=CS` or `15=USD`. So descriptive fields are ignored, and some others may restate
what the venue does. The venue's cash has no currency code; accepting `USD` alone is an assumption, and
should become a setting when a venue needs another.
