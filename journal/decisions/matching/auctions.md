# Auctions in the shard

**Problem.** The venue could not form a price at the open or after news. After a halt, a stale offer at 50 traded with a buyer who bid 60. Five
one-share sells walked a price from 100 to 80 under a 5% band, and there was no closing price. The rules are in [auctions](../../../docs/firms/auctions.md).

## Decisions

Only the range check was built twice. The other options lost on paper, and have no numbers.

| Question | Decision | Option that lost |
|---|---|---|
| Resting market orders | A queue for each side, beside the levels | A price beyond every limit. A sell's rank is its negated price, so no rank is better than every offer, and a distant best price would move the tick window. |
| The random end | SHA-256 of the shard's logged secret, the instrument and the time. Every replica knows it at the start, and a seal ends the auction. | A leader that proposes each end: a timer to rebuild at each change of leader, and a round trip in which the auction has no end |
| Time | Epochs, without the accelerated ones of a day close | Wall time, which decides nothing else in matching |
| Hidden depth | Ordinary level changes: each level goes to 0 at the start, and returns at the end | A snapshot in the feed. It can arrive in the middle of a reader's paged snapshot of the same book, and all readers would no longer have one book at one sequence. |
| A halt | A flag over the phase, so a crossed book resumes in its auction | A fourth state, with a rule for each way out of it |
| A long uncross | One entry that suspends after about 250 fills, as a mass cancel does | Several entries, between which a seal or a new leader could split it |
| Auction fills in the history | An event that states both orders, indexed under both | An unindexed fill, like a passive one. An order's filled value counts those at its own limit, which is wrong in an auction. |
| Closing prices | Shard state until the day is archived, and then in the archive's manifest | A history event, which every block format and reader would need |
| A stale order outside a moved band | The first order that reaches it cancels it | Cancelling when the band is set, though resting orders are promised to stay; skipping it, which crosses the book; an auction, which stops trading for two minutes and may trade outside the band |

**The value of a fill.** In continuous trading the resting order bounds it at 10^12. In an auction a market buy of 10^12 can meet cheap offers at a
price of 10^6, which overflows. Splitting such a fill would let two orders cause a million fills. Capping the price would let one order distort it, and
leave the book crossed. So a market buy whose value exceeds the limit is cancelled, and the price is determined again.

**A repeated seal is not idempotent.** The first plan applied the seal again whenever its suspended uncross resumed. A seal limits the settled epoch to the
sealed one, so a repeat can advance the window, and the number of repeats differs between replicas. The seal is now skipped during an uncross. This was
found by reading: no leader proposes such a seal.

## Cost for continuous trading

`BuildComparison` of the `Shard` benchmark (`OPEN`), with two copies of each build in one JVM, for seeds 1 to 3. The machine had a load of 60 to 160
on 32 CPUs, and two copies of one build differed by up to 4.5%. For ranges, a temporary patch gave every instrument both ranges at 1,000%, which no order reaches.

| Change | Time of the state machine |
|---|---|
| Auctions built, none in use (`94fa199d` against `e1793adc`) | +3.4%, +1.2%, +1.2% |
| Ranges checked only for an order that crosses, from the instrument's own objects (`a6f83a7f`) | +3.3%, +4.5%, +5.0% |
| Ranges checked for every order, from four fields of the book and without a branch on the side, which stayed | +0.7%, +0.8%, +1.1% |

**Wrong guess.** That checking only the orders that cross would be cheapest. That version had an unpredictable branch and read three further objects,
and the arithmetic that it saved costs less. The two causes were not measured apart.

**On the cluster.** Switching the ranges of all instruments on and off every 5 s showed nothing: the loops' busy time varied by a third with the host.
So the even shards had ranges while the odd ones had none, and the halves swapped five times. The host then affects both alike. With `open` at 700,000/s on 16 CPUs,
and both ranges at 100%, applying a request took 2.3, 2.0, 2.0, 2.0 and 2.0% longer with ranges. That is the geometric mean of each two consecutive periods, at about 1,050 ns
a request. Applying is only a part of a loop's work, so the limit of 3% holds.

## Cost of an uncross

`opening-auction` with 3,000,000 orders and 2,400 instruments gave 1.86M fills. These three runs had all nodes and the load on 12 CPUs of a busy machine,
two loops for each matching node, and a following burst of only 300,000/s. The second and third were profiled. All missed the target of 1 s.

| Build | All shards answered | All settled | Samples of 1 ms in the uncross, on three replicas |
|---|---|---|---|
| `42491952` | 2.0 s | 2.9 s | |
| `42491952` | 1.9 s | 2.9 s | 4,055, of which 52% record the fill |
| With `SweepPreloader` on both sides every 128 fills, not kept | 2.3 s | 3.4 s | 4,775, of which 52% record the fill |

That is about 0.7 µs for a fill on one replica, or 0.7 s for each loop; the rest of the wait was not attributed. 18% of the samples were in code that C2 had not
compiled. The first read of an order record took 14%. Preloading only moved those misses, so the share of the book did not fall.

### On 32 cores

A step had 1,024 fills, and each of a loop's 13 replicas took one in the same iteration. Steps now have 256 fills. On 16 CPUs of a busy host, with 21 replicas for a loop, the
longest iterations were about 60 and 100 ms in two runs before, and about 43 in one run after. Still shorter steps would prolong the uncross of a hot shard whose neighbors already trade.

These runs had 3M/s after the uncross, on EPYC hosts. Nothing was refused, and all were verified; the two with a fault also passed the audit. Times are in ms.

| Build | Fault | Steal, s | All answered | All settled | Longest iteration of a matching loop | Ack p99 of the next seconds |
|---|---|---|---|---|---|---|
| `4c44190f` | None | 10 | 849 | 875 | 48 | 201, 168, 109, 14 |
| A few commits after `83b9ba00` | None; a thread sampled the stacks of long iterations | 22 | 949 | 1,021 | 50 | 77, 626, 827 |
| The same | A matching node killed | 16 | 893 | 952 | 90 | 259, 1,003, 1,982, 2,605 |
| The same | The ledger's leader killed | 6 | 848 | 1,225 | 114 | 884, 1,744, 2,162 |

The longest iterations include the following burst. During the uncross they were 46 and 34 ms in the first two runs, so the goal of 10 ms is missed. Sampled stacks showed no single cause.
In the first run, the 48 ms coincided with a collection.

The later build fell behind in the burst, and the cause is not established. Its longest iterations were often those of a hot leader's drafts. Both builds also deoptimized
`BookPreloader` at the burst's start: the warm-up's books are probably too small to be preloaded, and this flow has no phase at a lower rate.
Commit `763810fe` gave the warm-up three times the orders. In one run on 16 saturated CPUs the traps remained, and there was no run on 32 cores, so it was reverted.

## Checks

`AuctionPriceTest` compares 3,000 random books with a naive rule, and `ShardStatePropertiesTest` compares random phases and ranges with a naive venue across
restarts. 300 simulation seeds passed, with 1,781 auctions or periods of ranges and 7,336 auction fills. A `fault-test` of 12 faults checked 7 opening auctions.
None of them found a bug in the shard. Eleven mutants show that these checks can fail.

## What remains

- `record` sets no ranges, because reports do not show when a volatility auction starts. The simulation accepts any reference price that an uncross can have had; only the naive venue knows it exactly.
- `audit` recomputes auction fills as any others. Closing prices are compared with the fills only in an archive.
- Time without a leader counts, so an auction can end soon after an outage or a restore, before firms have reconnected.
- Pricing one book did not yield. It [does now](../../bugs/matching/sweeps-did-not-yield.md), except for an indication.
