# Client order IDs across trading days

## Problem

An independent check of `6b81d4e` found three wrong answers. All have one cause: a request carried a day, but
the shard could not tell who had chosen it, and did not record it.

1. `replay`, `day close`, `day archive`, `replay` traded twice. The client stamped the repeat with today, and the
   shard had forgotten the ID.
2. Yesterday's ID with today's day got yesterday's result, labelled as today's. A mass cancel said "cancelled 1" and
   cancelled nothing. Firms restart their IDs daily.
3. An order stamped day 1 executed on day 2. After day 1 was archived, its retry was `rejected` while it was live.

The first two pull in opposite directions: the same bytes must be refused in one and executed in the other. So the
request needs more information. It now has a source for its day: the caller, the session, or unknown.

## Options

The rejected ones were rejected by reasoning, and not built.

**Proving that an ID is not archived.**

| Option | Why not, or why |
|---|---|
| Keep every ID, or the archived filters | Memory grows without bound, which archiving exists to end. False positives would refuse random IDs at random. |
| The firm's current highest ID, which exists already | Refuses rising IDs that arrive out of order on two HTTP connections, and any unsorted file. |
| The highest ID at the archiving entry | Includes the open day's IDs, so it has the same fault for a while. |
| The highest IDs at each close | Chosen. One encoded copy for each closed day that is not archived, and one for the last archived day. It is decoded only when a request of an unknown day arrives. |

The price: after an archive, the CLI and HTTP refuse a new but low ID, and ask for the day. Two of our own system
tests sent such IDs (`new-7` after `snapshot-7`, since text ranks by length first) and now name the day. A
fixed-size filter in front of the bound would pass most of those on a small venue, and none on a large one; we
preferred a rule that a user can predict.

The Java client and FIX must pass random IDs, so their default cannot use the bound. A Java application that repeats
a request of an archived day with neither its day nor `UNKNOWN_DAY` still gets a second order.

**A request that arrives after the close.**

| Option | Why not, or why |
|---|---|
| Refuse it, and let the client send it again with the new day | Gives the simplest identity, but every request in flight at a close fails once, and existing binary clients would not resend. |
| Look the retry up, and record nothing | This failed [before](trading-day.md#what-the-tests-found): the use that it finds may be another request's. With daily IDs that is the normal case. |
| Record the send day of a late request | Chosen. A two-byte prefix on those events only. The use covers both days, so its retry finds it under either. |

**Which use a request gets.** The earliest from its own day on: if the request was executed, that is its own use,
because it could execute only while there was none. Unless the caller named the day, the latest earlier use follows.

## What daily IDs broke

- **A late cancel** of yesterday's order 5 would have cancelled today's order 5. A late cancel or replace that finds a
  live order now also checks that no closed day from its own on has used the ID.
- **A cancel of yesterday's expired order.** Our first version searched only the named day, so it answered
  `unknown_order` and used the ID up, and the expired order then showed as rejected. But the cancel must use the ID up,
  or cancelling would not make "not found" final for today's order. It now does both: `order_not_live`, with a mark
  that only requests which name their day see.
- **FIX's resolution of a resent order** sent it again whenever a query found its ID. With yesterday's use as the
  match, that would have executed a stale order. A match now has its day.
- **The retry cache** holds one use for each hash. It answers only if that use covers the request's day, so results do
  not depend on what is cached. A repeat of yesterday's file without a day therefore searches a block for each row.
- **Restarted IDs hit yesterday's filters**, which would cost a block search for every order. A named day skips the
  earlier segments. Such IDs are below the firm's highest, so they take the filter path, as random IDs do.
- **`day close` returned before the gateways knew.** They hear of the close from a shard, after the next cut. A FIX
  order in between would get yesterday's day, and so yesterday's result. The command now waits for their status.

## Replicas that start from different snapshots

A snapshot of `6b81d4e` has no highest IDs for its closed days, while a replica that replays the close could have
them. So nothing is recorded before the entry of cluster version 2, and that entry gives every closed day the current
highest IDs, which are a valid bound. Until then the leader writes every request with the session as its source.
Late requests of that time have no send day, so their retries are still refused once that day is archived.

## Tests

`TradingDaysTest` compares a shard with a list of all uses, over 16,000 requests with closes, archives and restarts.
The simulator gives each source a third of the IDs, and uses mass cancel IDs again on later days. Seeds 1 to 200
passed, with 203 closes, 259 reused IDs and 12,144 requests asked for their day. With each defect put back:

| Defect | Seeds that fail, of 200 | First violation |
|---|---|---|
| 1 | 60 | A request applies once |
| 2 | 27 | No earlier order outlives a mass cancel |
| 3 | 21 | A retry gets the first result until the day that recorded it is archived |

## Cost

A request that is above its firm's highest ID gains a few integer comparisons. A result gains one byte from the shard
and two to the client, and a request with a source other than the session two bytes to the shard. The effect on the
burst rate was not measured.
