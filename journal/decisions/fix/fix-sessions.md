# FIX sessions on gateways without durable state

## Problem

FIX recovers by sequence number: the acceptor keeps every message that it sent, and repeats a range on
request. A gateway keeps nothing, and an initiator must be able to move to another one. Its reports
come from 64 shards in an order that depends on timing, so a second gateway cannot know which report
had which number. A stock initiator tells us only two sequence numbers.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| QuickFIX/J's file store on each gateway | It dies with the gateway's disk, and has no fills from while the gateway was down. |
| Reset at each Logon, and the initiator presents a cursor | The cursor is 64 numbers in a custom field. An initiator that omits it loses fills by default. |
| Reset, and replay the day with `PossResend` | Safe, but each Logon scans every shard's history: 270M requests after one burst. |
| Number reports by epoch and then shard, which any gateway can repeat | Every acknowledgement waits up to 100 ms for its epoch, and one dead shard stops every session. |
| Commit each message's number to a Raft group before sending it | Exactly once even after a crash, but two commits for each acknowledgement, and that group's election stalls the session's reports from all shards. |
| **Store a checkpoint in a shard, off the order path** | Chosen. After a crash, unconfirmed reports come again with `PossResend`. |

## The checkpoint

It is one compare-and-set value, which also fences an earlier connection.

- **Report position.** Saving what was *sent* loses whatever was in the socket. FIX has no
  acknowledgement, but a Heartbeat that answers a TestRequest proves that everything before it was
  processed. A gap fill swallows the TestRequest, so each ResendRequest is followed by a new one.
  That proof turned out to be [false for some engines](fix-conformance.md).
- **Outbound number.** Each save reserves 1,000,000. At two reports for each order and about 25,000
  orders/s, that outlasts a 20 s outage of the storing shard.
- **Inbound number.** It stays at the oldest request whose direct answer is unconfirmed, so the next
  gateway asks for it again.
- **Unconfirmed reports**, with their numbers, saved when a connection ends and the gateway lives. The
  next ResendRequest, or its absence, says which arrived. So the common failure, a lost connection,
  repeats nothing. A gateway's planned stop logs sessions out for the same reason.

## A resend must not execute

The first plan submitted a resent order again and relied on duplicate detection. But `busy` does not
use an ID up. The initiator is told "rejected", the gateway dies before saving that, the next gateway
asks for a resend, and the rejected order trades. So a resent order is only resolved: query its ID, use
it up with a cancel if it is absent, and submit only once it is known to be used. The price is that
orders stored while disconnected are rejected as stale.

Archiving opened two more ways to execute a request twice, because it frees IDs. An order with `PossResend`
under a new `MsgSeqNum` was submitted like any other, and traded again. A resent cancel or mass cancel ended
orders of a later day.

| Source of a resend's day | Outcome |
|---|---|
| `OrigSendingTime` or `TransactTime` | Not built: days end at epochs, and the initiator's clock is not ours |
| A user-defined field | Not built: a stock initiator would not send it |
| The stored session: the day of its oldest unconfirmed request | Chosen for resends of the engine, which the shard then refuses like any archived retry |
| None | For `PossResend`, whose original may be from any session. Such an order is resolved and never executed. |

A cancel under a new `MsgSeqNum` is still executed, since that is how a firm repeats one whose result was unknown.

## Transport

QuickFIX/J's acceptor calls the application synchronously for a Logon, while ours needs a token check
and two commits. Its `Session` class needs only a `Responder`, so the project's event loops drive it.
That gave bounded frames, back-pressure, the same TLS, and sessions that run in the simulator. An
unused port has one sleeping thread (3 ms of CPU after start) and loads no QuickFIX/J class.

A session has two connections to its gateway. With one, pausing reports for a slow initiator would
also pause the query answers that those reports wait for.

One order and its two reports cost 37 µs of the loop's CPU at 20,000 orders/s, on a busy machine and
under a profiler. QuickFIX/J's sending is 20% of that, parsing 9%, validation 8%, and building its
messages 10%. Nothing else stands out, so a faster FIX means another engine.

## What the tests found

The comparison with the binary stream under faults found one wrong `CumQty`; see
[order totals](fix-order-totals.md).

One order of an early benchmark was rejected, and its text was not kept. It did not recur in 210,000 orders at
30,000/s on a cold cluster, nor in 8,000 during a planned stop of a matching node. FIX reports a `busy` or
`unavailable` result as a rejection, which is the likely but unconfirmed cause. The benchmark prints each reason.
