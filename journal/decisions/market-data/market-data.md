# Market data without a book in the gateway

## Problem

Every reader must see the same trades and books, through leader changes, gateway failovers and slow
reading. A request of `open` makes about 2.2 events, so anything done for each event on each replica
shows in the burst rate.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Gateways build books from all firms' reports | Every gateway needs every report and every live order, and a replay of the day to start. |
| Replay level changes from history, like reports | A replace's event lacks the old price and remainder, and no event has a level's total. Adding them costs every order. |
| Compare the best N levels after each log entry | Costs N for each touched book, and hides depth. |
| A ring of recent events on every replica | Followers pay, also for instruments without a reader, and a snapshot is still needed. |
| **The leader observes subscribed books; readers recover by pages** | Chosen. |

## Decisions

- **A replicated counter for each book.** The shard's report sequence would be free, but has gaps within
  an instrument, so a reader could not check anything. The counter is an increment on an object that the
  request reads anyway.
- **Trades are replayed, levels are not.** A new snapshot is all that a late reader wants of the book,
  but a list of trades with a hole at each election would be wrong. History has the trades already.
- **Absolute quantities.** They let a snapshot come in pages while changes continue: each page and each
  change is true at its position in one ordered link. A book of 4M levels in one message would be 108 MB
  and stall its loop.
- **One fixed 27-byte layout from leader to client.** Varints would be smaller, but a gateway would have
  to decode and encode each event.
- **A leader behind the reader's cursor refuses pages.** Otherwise a gateway that still follows a deposed
  leader would send a book back in time.

A full frame is sent before the next event and not after the last. The trade hook runs before history
numbers the fill, so sending after it would give the frame a cursor that repeats that trade.

## Cost

CPU profiles at 200,000 requests/s of `open`, with one reader of all 2,400 instruments (434,000
events/s), on a machine at a load average above 100:

| Loop | Share in market data code |
|---|---|
| Matching | 1.6%: level changes 0.7, trades 0.5, frames and pages 0.4 |
| Gateway | 1.5% |

These omit the added TLS and socket work. Comparing total CPU with and without the reader showed 5 to
13% more on matching loops in three pairs and -6 to +19% on gateways, while windows without a reader
differed by 20% among themselves. So the effect on the burst rate is not established.

Each move of a shard between loops or leaders costs its readers new snapshots: 1,168 in that 12 s run.
Skipping a book whose sequence has not changed would save most of them, but was not tried.
