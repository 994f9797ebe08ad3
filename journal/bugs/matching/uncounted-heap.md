# Checkpoints, backups, price levels and starts outside the heap limit

**Problem.** The [heap limit](resting-orders-fill-the-heap.md) counted orders, filters and caches. Three other uses could exhaust the heap without a refusal,
and a start with too small a heap ended in `OutOfMemoryError`. `HeapLimitTest` had two expected failures, and `MachineTest` one.

**Rule.** Each use is counted, and each has something that stops its growth.

| Use | Counted as | Stopped by |
|---|---|---|
| Price levels | Counters that change with the tables | The refusal of orders. An empty book shrinks its windows at the next compaction. |
| Checkpoints | Their bytes, with their snapshot and backup | The leader, outside the log: a rate for each credential, and a small allowance near the limit |
| Backups | One at all times, and more while they run | A further one waits unless it fits below the first limit |
| A start | 8 MiB for each shard; each snapshot's counts of orders and books, read before its restore | An exit with a message |

**Options that lost.**

- Reading every book at each health check costs three cache misses for each instrument on an event loop.
- Answering a refused swap with `limitReached` could be false: the same swap may already be in the log. So it gets no answer, as on a full disk.
- Refusing all growth near the limit would stop the FIX sessions of other firms, whose state grows by a byte now and then.
- Admitting even the first backup only if it fits would make a full node impossible to back up.
- The size of a snapshot file does not bound its heap: a checkpoint takes its own size, and an order about six times that. A refusal must never be false.
- Refusing `up` on a small machine would end the quick start with 4 GiB, where a matching node's share is 477 MiB. `up` raises the maximum heap instead.

**Wrong guesses.**

- Refusing swaps at the first limit seemed enough. In the test, one credential passed both limits between two health checks, and stopped all orders
  for good, since no day close deletes a checkpoint. Hence the rate.
- With the backup counted, one firm passed both limits in the test with a follower's heap. The steps of the pools' capacity seemed the cause, but counting
  by the records in use changed nothing. The leader learns of a follower's estimate about 150 ms late, and the quarter between the limits now held fewer
  orders than arrived in that time. The first limit fell from three quarters to two thirds, which restores that margin.
- A start first counted 112 bytes and the encoding for each order. With about 1,000,000 orders in four shards, a real node then refused 160 MiB, but ran out of
  memory with 200 MiB. It now counts a copy of each record too, as the limit does: it refused 240 MiB, and three nodes ran with 272 MiB.
- Counting the windows without ever shrinking them would have kept a node without orders above its limit until a restart.

**Cost.** A heap holds fewer orders: each counts about 64 to 100 bytes more, and a dominant firm is refused at two thirds of the limit. A machine with 2 GiB can give three matching nodes 512 MiB each only while they do not use it.

**Not covered.** The check at a start reads snapshots, not the log after them. A replica that joins a running node is counted only once it is restored.
