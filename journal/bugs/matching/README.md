# Bugs: order book, shard state and duplicate detection

- [Empty books kept their memory until a restart](books-never-shrank.md)
- [One credential could take all checkpoint slots and storage](checkpoint-bounds.md)
- [Two orders of one side released each other's credit for ever](credit-grant-taken-by-a-larger-order.md)
- [The indication showed prices that no end would give](indication-counts-excluded-buys.md)
- [A following band ignored the fills before a volatility auction](band-ignores-interrupted-fills.md)
- [A halt or band that was confirmed and discarded](control-before-opening.md)
- [A buy and a sell above the credit cap replaced each other's reservation](credit-reservation-livelock.md)
- [A fill-or-kill order was killed although it could fill](deep-fill-or-kill.md)
- [A shard with over 1 MiB of instruments could not start](large-instrument-file.md)
- [An operator's mass cancel blocked a firm's rising IDs](mass-cancel-ids-in-the-archive-bound.md)
- [A request that was rejected for its symbol's letter case executed on a retry](rejected-letter-case-executed.md)
- [A rejection of release 0.1.0 becomes `unknown` after the upgrade](rejections-of-release-0.1.0.md)
- [Rejections of requests that executed](rejections-that-executed.md)
- [A restart loaded the peak of every compacted shard](restart-loaded-peak-snapshots.md)
- [Resting orders exhausted the heap of every replica](resting-orders-fill-the-heap.md)
- [One firm's old retries delay the other firms of its gateway link](retries-delay-a-link.md)
- [One firm's retries ended a shard's leaders, and other uses of the heap were not counted](one-heap-budget.md)
- [Checkpoints, backups, price levels and starts outside the heap limit](uncounted-heap.md)
- [Value limits ignored self-trade prevention](value-limit-and-self-trades.md)
- [A rejected request cancelled orders outside a band](rejected-request-cancels-orders.md)
- [The shards together accepted several times a credit limit](credit-limit-exceeded.md)
- [Orders that fitted were finally rejected as `credit_limit`](false-credit-rejections.md)
- [Value limits and credit limits valued an order differently](order-valuation.md)
- [An exposure that had reached 2^60 units stayed there](saturated-exposure.md)
- [Individual limits of many firms exceeded a frame](limits-exceed-a-frame.md)
- [An auction above its reference price exceeds value and credit limits](limits-at-the-auction-price.md) (open)
- [Large orders waited for a count although half of the limit was free](grant-surplus-lowered-the-caps.md)
- [An uneven assignment of loops outlasted every stall](frozen-loop-assignment.md)
- [A stalled loop stopped a hot shard on another loop](stalled-loop-stops-hot-shard.md)
- [One order's fills blocked their event loop](sweeps-did-not-yield.md) (partly open)
- [A sweep on a busy loop stalled settlement](sweep-starved-on-busy-loop.md)
- [The step to a burst starved the writers of history](../../decisions/performance/compiler-backlog.md) (partly open)
