# Listing live orders

## Problem

A firm could not list its orders. The list must match one report sequence of each shard, so that the firm can continue
from it. The order store has no lasting index by firm, because every order would pay for it, and a shard can hold
millions of orders, whose scan in one step would stall its loop.

## Options

None of the rejected ones was built or measured.

| Option | Verdict |
|---|---|
| Suspend the shard during the scan, as a mass cancel does | A read would stop trading |
| Copy the store on write, as a snapshot does, and scan it on a worker | Each list of any firm would copy the whole store |
| Save an order's old state when it changes during a scan | A check in the order path, and state on the leader for each reader |
| Scan in pages, and start again after a change | Never ends for an active firm |
| **Scan in pages while orders change, then send the reports since the first page** | No state on the leader, and nothing in the order path |

The last works because a report holds absolute values. An order without a report in the interval kept its handle, or got a lower one from a
[compaction](../../bugs/matching/books-never-shrank.md), so the descending scan saw it unchanged. Any other gets its final state from its reports, whatever the scan saw. A page reads at most
16,384 records and returns 512 orders. It is an ordinary query, so the windows and work limits of a credential apply to it.
Handles differ between replicas, so the position names the leader's term, and another term starts the scan again.

On 4 shards of a shared machine at a load average near 50, `order list` took 2.80, 2.08 and 2.06 s for a firm with 200,000
orders, and 0.92 s for one with a single order, the start of the JVM included. The effect on other firms' latency was not measured.

FIX needs the average price too, which only the history has. It queries it for partly filled orders only.

For queries, the details that FIX uses would have given side and price without a new field, but they search the
history even for a live order. So the match itself has them.
