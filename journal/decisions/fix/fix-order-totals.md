# CumQty and AvgPx without gateway state

## Problem

Each FIX ExecutionReport repeats the order's quantity, filled quantity and average price. A binary
report has only the event. After a failover, the first report of an order can be its fifth fill.

## Options

| Option | Cost |
|---|---|
| Keep the filled value in the book, history and reports | The 64-byte order record has no free word, the value can exceed 64 bits, and every order pays although few use FIX. Not built. |
| Replay the shard's reports from the order's acceptance | A scan as long as the order is old. Not built. |
| **Derive it from the order's indexed events** | One query for each order that a connection has not seen. Nothing on the order path. |

Passive fills are not indexed, and need not be. They are all at the order's own price, and each replace
records the quantity filled so far. `OrderDetailsSearch` walks the order's blocks backward and stops
where it had no fills. An order that is partly filled and then replaced for hours costs a block for each
replace; that is not bounded.

## Wrong guesses

**"The next report shows how much was filled passively."** It does, as total minus remainder, except
for a replace to at or below the filled quantity, whose remainder is 0. `FixFailoverTest` seed 3 got
`CumQty` 0 for 11. The search now takes that number from the replace's own event.

**"Queries will be rare."** A cancellation's report lacks the cancel's ID, so at first every cancel
asked for it. Each session also kept only 8,192 orders. With a credential's window of 16 queries, on a
machine at a load average of 40 to 70, queries ran at 900 to 1,700 a second. Single runs:

| Change | Measure | Before | After |
|---|---|---|---|
| Pair a connection's own cancels with their reports, and ask only during recovery | 5,000 cancels | 6.1 s | 1.9 s |
| Let sessions share a heap-sized budget of orders | Reports of a mass cancel of 45,000 orders | 24.4 s | 2.2 s |

The slow cancels also outlasted the 0.5 s after which an accepted request without a report counts as a
duplicate, and got a needless status. That check now waits for the shard's queue.

After a reconnect, each older order still costs one query. If that matters, the next step is to batch
them, since neighboring orders share their blocks.
