# Operator controls

## Problem

Halts, blocks, limits, firms and instruments must change while 64 independent logs run. The command that
changes them can be interrupted, a shard can be down, and gateways keep no state.

## No coordinator

The ledger could hold the desired controls and push them until every shard has them. That would finish an
interrupted command by itself, but the kill switch would then fail whenever the ledger does. So the
operator's command goes to each shard's leader directly, past the queue of client requests, and is
idempotent. The price is that the operator must repeat a failed command, and `controls` exits 1 until then.

Idempotence is not enough. A halt that waits in a paused node can arrive after its own retry and the
following resume. Each command therefore names the revision that it expects, and does nothing at any
other. That takes one more round trip and one counter, where command IDs would have needed a table.

## Adding instruments

A restarted gateway has only its own file. If it answered `unknown_instrument` to the retry of an accepted
order, that would be a wrong final result.

| Option | Why not |
|---|---|
| Copy the file to every node | A node that is down misses it |
| Only the instrument's shard knows it | A gateway would have to hear from every shard before any logon |
| One shard holds the list | A gateway could not start without that shard |

So every shard stores all additions, and none opens them until all have stored them. One leader is then
enough for a gateway. Shard 0 gets them first, and its log decides between two operators who chose the
same ID; the simulator races two in every run.

A gap remains. A gateway that is cut off from all shards during an addition keeps the old list. A client
that knows the new one moves on to another gateway, but a new client instance believes it.

## Rate limits are in the gateway

A shard sees a 64th of a firm's orders, so a limit there means nothing to an operator, and the refused
requests would already be in the log. An exact limit over all gateways needs a central counter on the
order path. Each gateway has its own bucket for each firm instead, shared by its loops.

That alone gave a firm on two gateways twice its rate. Dividing the rate by the number of gateways would give
a firm with one connection a fraction of it. So gateways tell each other every 100 ms what they have admitted,
and charge it to their own buckets. A bucket must be able to go into debt, or each gateway would refill at the
full rate between reports. The debt is capped, so that reports that waited for a paused gateway cannot lock a
firm out. In the simulator, 400 orders/s over two gateways get within 5% of a limit of 100, and 80 orders/s all pass.

## Size and value limits

I expected two binary searches over 200 runs of firms to be free. With limits on all firms, of which 100
had their own, they cost 8 to 18%. An order within the lowest limit of any firm now skips them, so the
search remains only for orders above some firm's limit. [Method](mass-cancel.md), in ns per request:

| Limits | Three runs |
|---|---|
| None | 1454, 1415, 1417 |
| Searched for every order | 1655, 1563, 1678 |
| Compared with the lowest first | 1444, 1375, 1326 |

A market order has no price. Its exact value needs a walk of the book, which a rejected order could repeat
for free. The highest price at which it would trade takes two sums over the level tree.

## The checker was wrong first

The first `fault-test` with these features reported four `MATCHING` violations in which the expected and
the received reports were equal. The checker took a request's first report for its own, but self-trade
cancellations precede that. With the comparison moved to the request's own first report, the same record
passed.
