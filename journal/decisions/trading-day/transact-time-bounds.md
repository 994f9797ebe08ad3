# Repeats across a close, by the firm's own transact times

## Problem

FIX has no field for the trading day, and `ClOrdID` may be reused on the next one. The gateway inferred the day from `TransactTime`, its own
clock and the shards' clocks. Each of three revisions left a clock step after which a repeat executed twice, because a gateway cannot
observe every step. It also recomputed the rejection for a wrong `OrderID` from state that changes, so a repeat could get another answer.

## Options

| Option | Outcome |
|---|---|
| The gateway stores the highest `TransactTime` | Rejected earlier: a save can miss requests that executed. A shard's log cannot. |
| The shard compares the value with that of the ID's earlier use | A request that is rejected as a duplicate has no event, so it would execute on the next day. Archived days have no events either. |
| One bound for each firm, copied at the close; a higher value is new on the open day | The first design. The two cases below break it. |
| A bound for each close, and the gateway's day as a second lower bound | Chosen |

**An order in flight at the close.** It often has the same millisecond as its predecessor, which set the bound. With one bound it must search
every earlier day, and is `unknown` if any had its ID. That is nearly every such order of a firm with daily counters or random IDs. With a bound for each
close, only the day that has just closed counts. The cost is one map for each unarchived day, with an entry for each firm that has sent a value.

**A delayed original.** A paused gateway holds an order. The firm retries over HTTP, which has no transact time, and that executes. The day
closes, and the original arrives with a value above the bound. It would execute again. The day on which the gateway received it rules that out. The price is
`unknown` for a reused ID from a gateway that has not heard of the close.

A late cancel can mean the closed day's order or today's. `order_not_live` would be wrong for the second, so it gets `unknown` unless its `OrderID` decides.
We considered comparing the cancel's value with the order's. Two engines of one firm have two clocks, so that is not exact.

## Wrong guesses

- The leader answers duplicates without a log entry while space is low. Such a value never raised the bound, and its repeat would have executed
  after the close. Those duplicates now go to the log, or get `timeout` if nothing can be written.
- The upgrade's bound first used the shard's stored time of the open. A replica that restored a snapshot without that time holds an
  estimate, so replicas could have diverged. The leader now puts its value into the version entry.
- We planned to record the live order's ID with `order_id_mismatch`. The result's day already selects that order, because a day uses an ID once.

The upgrade is the one place that trusts a clock: earlier releases logged no values. A rule without a clock would refuse every reused ID for as long
as an archived day's bound covers it, which is for ever.

## The extension

The attribute byte was full, and its fourth time in force was the escape to the options byte. More fixed fields would have grown every order.
Tagged values cost a plain order nothing: its request, log record and history block keep their bytes, and `PackedBlockTest` pins the last. A transact time adds
11 bytes to a log record. An attribute byte with the escape's bits now always follows an options byte, so no code collides.

`BuildComparison OPEN` of `3f6f6a59` and `c7a7604a`, with plain orders, on eight CPUs of a busy machine:

| Builds | Median ratios of the time per request, which was 665 to 816 ns |
|---|---|
| New to old | 1.048, 1.002, 1.010, 1.031, 0.956, 0.977 |
| Old to old | 0.994, 1.002, 0.954 |

The difference is within the noise. Requests with an extension were not measured.
