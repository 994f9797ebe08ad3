# Order book layout

## Problem

A shard holds about 38 books, and one event loop runs about 16 shards. Prices span 10^10 ticks, so a
client can make a book arbitrarily deep or sparse. Any slow operation delays every shard of the loop,
on all three replicas. Table growth and snapshots count as operations here.

## Options

Only the chosen structures were built. The others were rejected on their worst case.

| Part | Option | Verdict |
|---|---|---|
| Levels | Array indexed by tick | Needs a second structure for distant prices, and recentering. |
| Levels | One sorted array, best price last | Insertion and the fill-or-kill check are linear in the depth. |
| Levels | Red-black or radix tree | A killed fill-or-kill order walks every level, changes nothing, and can be repeated. |
| Levels | B+ tree of 32 entries a node, with subtree quantities | Chosen. One leaf for a small book; every operation is logarithmic. |
| Orders | One object each | Allocates, and a snapshot must walk them on the loop. |
| Orders | One `long[]` | Growth and snapshots copy up to 256 MB at once. |
| Orders | Copy-on-write pages of 256 records of 64 bytes | Chosen. A capture copies the page directory only. |
| Index | One open-addressing table | One insertion can rehash millions of entries. |
| Index | 32 segments that grow separately, with a secret hash seed | Chosen. |

## Measurements

Throwaway programs, JDK 25 with the parallel collector, thread CPU time. The machine was a shared
32-vCPU AMD EPYC with one 32 MiB L3 cache and a load average of 9 to 56, so the figures are noisy,
and those bound by cache misses are probably pessimistic.

The book alone: half new orders and half cancels of a uniformly random order by client order ID, 100
price levels a side, 51 commands per fill.

| Books | Resting orders | Commands/s |
|---|---|---|
| 1 | 950 | 5.8M to 6.6M (4 runs) |
| 1,000 | 960,000 | 1.5M (1 run) |
| 2,400 | 1,920,000 | 1.0M (1 run) |

exchange-core was not run on this flow, so these figures do not show the target of twice its speed.
With many books, the largest share of the profile is the chain of dependent misses from the book
through the tree's root and leaf, each a node object and its array.

The worst case, one book with 4,000,000 orders at random prices (1 run): 1.5 µs for an addition, 1.6
µs for a cancel, 0.7 µs for a fill-or-kill check, and 0.24 to 0.35 ms for a snapshot capture.

## Cache misses in the whole state machine

16 shards on one thread, 38 instruments each, 256,000 resting orders, 0.99 fills per request, entries
of 32 requests, Zipf firms and instruments, a tenth of the firms with random IDs. Prefetch, history
and epochs are included; Raft and report feeds are not. Each row adds one change, and the variants
ran alternately.

| Variant | ns per request | Mean |
|---|---|---|
| First version | 1681, 1416, 1239 | 1445 |
| Index updates applied in groups of 32, after a loop that reads their slots; 32 segments, not 64 | 1345, 1304, 1060 | 1236 |
| Per-firm order counts applied in groups, and read only in a large shard | 1319, 932, 1194 | 1148 |
| Queue links in separate words, so that relinking needs no load | 1210, 1119, 1082 | 1137 |

Only the first change won in every round. The other two are within the noise: earlier, at half the
machine load, the first version took 1109 ns. The budget of 400 ns is missed.

## Wrong guesses

- The index by order ID serves only queries, and looked like half of the hashing cost. Without it
  one book ran at 7.1M, 6.3M and 6.0M commands/s, against 5.9M, 6.6M and 5.8M. That does not pay for
  resolving order IDs through the history, so it stays.
- Transparent huge pages showed no gain: 1474, 1552 and 1261 ns with the JVM option, and 1443, 1300
  and 1235 ns without.

## Later changes

[shard-state-machine.md](shard-state-machine.md) continues from here. It removes the index by order
ID after all, and changes the sizes of nodes, pages and segments.

## Not tried

- Tree nodes in one pooled array, and a level handle in each order, to shorten the chain of misses.
