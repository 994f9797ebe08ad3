# The shards together accepted several times a credit limit

**Found by.** The benchmark of overshoots, and a review of release 0.4.0 (a model), in which a plain `replay` on 8 shards got 400 orders of 1,000 past a limit of 100,000.

**Cause.** By design. Each shard's default cap was four times the limit over the number of shards, and was renewed until the ledger found the firm over its limit. The bound was five times the limit.

**Fix.** From cluster version 6, the caps come out of the remaining credit. `CreditCeilings` has the proof.

| Question | Option | Verdict |
|---|---|---|
| How a shard learns its share | An allowance for each firm and shard | 2.6 million rows for the first count of 40,000 firms on 64 shards |
| | **One cap for each firm, which the ledger publishes only when it must fall or can double** | A firm below half of its limit costs no message |
| A count that lowers a cap | Renew with the lower cap | A shard that misses the count keeps its old cap, and the sum passes the limit. `credit.pml` shows it without `held_renewal`. |
| | **It renews nothing of that firm** | One count without new headroom |
| A firm that uses few shards | Only its cap and one order for each count | By calculation, 100 s to use 99% of a limit on one of 64 shards |
| | **A grant adds half of the free credit, which returns when another order waits** | |
| Two ledger leaders at once | Trust the receipts | Each can hold the latest report of another shard, and both grant the same credit |
| | **The count after full reports gives out nothing** | One count more after a restart. The model has one leader, so `CreditBoundTest` covers this. |
| A new or lowered limit | A cap at once | The other shards may already hold the whole limit |
| | **No headroom until it is counted** | |
| A cap that the operator sets | **Up to the default it is also a hard limit; above it, the old bound holds** | A lower cap must not loosen the bound |

Each side of a firm now has its own reservation, so refusals on one side no longer hold up the other. The first report of a version 6 log is a full one, and `LegacyShardCredit` replays version 5.

**Test.** `CreditBoundTest.shouldAcceptExactlyTheLimitOfABurstAndRejectTheRest` and `shouldGiveNoCapToAFirmWhoseNewLimitIsNotCounted` failed before. `CreditPropertiesTest`, the simulator and `credit.pml` check the limit itself under faults.

**Cost.** These are counts of answers from one seeded run of `CreditVenue`: 64 shards, the default cap, a gross limit L, and buys that go to the shards by Zipf 1.0. Each shard's orders are decided in sequence, and a refused one is retried after
each count. A count stands for 100 ms. "Waited" includes the orders behind a refused one, and those that were then rejected. Each cell has the result before and after the fix.

| Mean order | Demand | Accepted, share of L | `credit_pending` answers | Orders that waited | Longest wait, counts |
|---|---|---|---|---|---|
| L/20,000 | 0.5 L in 100 counts | 50%, 50% | 0, 0 | 0%, 0% | 0, 0 |
| L/20,000 | 0.9 L in 100 | 90%, 90% | 0, 90 | 0%, 3% | 0, 4 |
| L/20,000 | 1.25 L in 100 | 101.5%, 100% | 0, 643 | 0%, 21% | 0, 25 |
| L/20,000 | 2 L in 10 | 132%, 100% | 5, 827 | 8%, 72% | 2, 16 |
| L/200 | 0.5 L in 100 | 53%, 53% | 0, 74 | 0%, 40% | 0, 3 |
| L/200 | 0.9 L in 100 | 93%, 93% | 0, 190 | 0%, 56% | 0, 5 |
| L/200 | 1.25 L in 100 | 101.4%, 100% | 0, 295 | 0%, 63% | 0, 6 |
| L/200 | 2 L in 10 | 125%, 100% | 6, 366 | 15%, 84% | 4, 18 |
| L/200 | 20 L in 1 | 373%, 100% | 108, 508 | 81%, 98% | 2, 12 |

So a firm whose orders are near 1/128 of its limit now often waits. Speed was not measured. A firm's every change is reported from half of its limit on, instead of from 84%.

**Wrong guesses.** When 40,000 limited firms on 64 shards made nodes with heaps of 1 GiB refuse orders, the lowered caps were blamed, and moved from a map to an array and then into spare bits of the firm's record. The refusals stayed.
By calculation, the records take 256 MiB on such a node, and the budget counts them again for a backup.
The first choice of a lower cap ignored the error of the inexact sums for a hard limit, because the caps cover that error. An order for exactly the remaining credit then took a fourth count.

**Later.** [Counts go on without a shard that is down](../settlement/credit-counts-need-every-shard.md), and [fewer orders wait](grant-surplus-lowered-the-caps.md).
