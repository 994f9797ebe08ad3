# Wide books, other indexes of orders, and exact preloading

## Problem

In the cluster the book cost 822 ns a request over three replicas on `open`, and the target was 400. **It is missed: `open` and `quoting` gained nothing
beyond the noise.** The book's time on wide books fell by about a quarter. Three new indexes and two new preloaders gained nothing.

## Method

`ShardBenchmark` with entries of 64. Several builds alternate in one JVM, and a profiler's samples divide each build's time between the book and the rest.
Figures are the book's ns a request. The machine's load was 10 to 70, so compare only within a row. **Two copies of one build differ by up to 10%.**
The trials are a patch in `9a894790`. Those marked * ran without a node's `-XX:G1HeapRegionSize=1m`, so their records were not aligned to cache lines.
`FlowBenchmark` lacked that option too.

## What a request costs

These are our counts from the source, for the start. The VM has no hardware counters.

| | Instructions | Dependent loads | Cache lines |
|---|---|---|---|
| A passive order | 230 | book, header, level, tail | 2 book, 2 header, level, tail, record, recent key; a segment for about a third |
| A fill | 210 | book, header, level, order, each further order | the same without the tail, and a line for each further order |
| A cancel | not counted | recent key, segment, order, header, level | those, the book and both neighbors |
| Preloading a request | 130 | | |

A dependent miss to memory took 130 ns, and an overlapped one 14 to 16. On the loaded machine, a loop of about 35 instructions took 13 ns.
So 470 instructions explain about two thirds of 250 ns. An overlapped miss saves little once 40 instructions have computed its address.

## Result

Two copies of each build, `94fa199d` against `f14e8d50`'s book. Each row has its own seed.

| Flow | Book before | Book after | Whole shard before | Whole shard after |
|---|---|---|---|---|
| `OPEN` | 358, 336 | 309, 335 | 1,309, 1,248 | 1,243, 1,276 |
| `OPEN` | 287, 260 | 274, 250 | 1,192, 1,074 | 1,120, 1,096 |
| `QUOTING` | 323, 326 | 330, 336 | 1,056, 1,030 | 1,021, 1,009 |
| `TEXT_IDS` | 341, 370 | 326, 324 | 1,292, 1,387 | 1,356, 1,340 |
| `WIDE_BOOKS` | 669, 644 | 490, 484 | 1,567, 1,478 | 1,361, 1,315 |
| `WIDE_BOOKS` | 565, 533 | 436, 430 | 1,329, 1,269 | 1,152, 1,181 |
| `DEEP_SWEEPS` | 523, 518 | 501, 515 | 1,393, 1,418 | 1,370, 1,354 |

An earlier pair on `DEEP_SWEEPS` gave 345 and 302. The book alone with `QUOTING` on one instrument did not change. It took 149, 135 and 149 ns,
and exchange-core 325, 250 and 284, so a factor of two is still not shown.

## Kept

| Change | Without, with | Note |
|---|---|---|
| Windows grow at 16, 16, 32 and 512 far levels, up to 16,384 ticks, and each far order promotes 64 levels | `WIDE_BOOKS`: far levels 92, 9 | 4% of the orders were still far with a limit of 64 for the third step, and cost 23. The largest windows take 516 KB. |
| Preloading bitmap words, a cancel's neighbors and free records, which needs a stack of them | `WIDE_BOOKS`*: adding and cancelling 155, 132; preloader 94, 128; the rest of the shard 703, 633 | Not measured apart, and only the whole shard gained, by 5%. Neighbors lost 15 on `QUOTING`, so they need a wide book. |
| Only the first two requests of a narrow book are preloaded | `OPEN`: 246, 241 | The preloader fell from 72 to 49, and misses took most of it back. |
| A window first reads all recent keys | `OPEN`: 241, 232. `WIDE_BOOKS`: 411, 404. `QUOTING`: 257, 256 | Within the noise, but the index fell by 12 on `OPEN`. |
| A record holds its key's hash | `TEXT_IDS`: deletion 40, 40 and 24, 29 | Not visible in the total. |
| A record's page is resolved once, an emptied best level has its own removal, and a small store is not preloaded | Not measured alone | `RecordPool` lost its second path for a single page. |

## Dropped

| Design | Without, with | Why |
|---|---|---|
| New keys go to a ring buffer, and a failed lookup flushes it* | `OPEN`: 187, 182. `QUOTING`: 203, 189 | Removals read cold lines of the ring buffer. Wide books flush in tiny groups. |
| The same with hash chains, and deletions in groups without branches | `OPEN`: 248, 238. One instrument*: 88, 100 | On `WIDE_BOOKS`* the index rose from about 95 to 120. |
| Keys are not hashed until their instrument has 32 or 64 new orders, or a lookup fails | `OPEN`: 225, 234 and 227 | A third of the orders outlive even 64 positions. |
| A small index without recent entries and buffers | One instrument: 98, 96 and 99, 93 | Too little for a second path. |
| Preloading the slot two after a key's | `WIDE_BOOKS`: 408, 411 | |
| Texts of IDs at their orders' handles | `TEXT_IDS`: loading the party 73, 71 and 50, 51 | One text ID would cost a store 40 B for every order, at once. |
| No preloader | `OPEN`*: 182, 196. `OPEN`: 234, 245 | |
| A fill loads the next order, or also the next level's head, early* | `OPEN`: 258, 267 and 295 | The load blocks retirement, so the wait only moves. |
| Preloading the second level, two more orders of each queue, or both with four* | `OPEN`: 258, and 278, 265, 292 | |
| Preloading exactly the orders that each side's net demand will take | `OPEN`: 254, and 255 to 261 in four variants | Matching and adding fell by 45, and the preloader rose by 48. |

## Wrong guesses

- That 86% of `open`'s orders end within ten requests of their book, as in a queue at equilibrium. We counted that 35% reach the index from groups of 64.
- That a structure of a few kilobytes stays cached. Each line of a shard is cold again at its next entry, so a ring buffer's lines cost what a table's do.
- That exact preloading had lost earlier only to noise. It breaks even again.

## Not tried

One array for a book's fields and headers, records of 32 bytes, and queues as arrays of handles. We estimate under a tenth of the book's time for each.
The cost for each request falls with larger entries, because a book's lines are then loaded once for more requests.
