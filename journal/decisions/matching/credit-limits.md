# Credit limits across shards

This describes cluster version 5. Version 6 [takes the caps out of the remaining credit](../../bugs/matching/credit-limit-exceeded.md), and [rejects only by a current count](../../bugs/matching/false-credit-rejections.md).

## Problem

A firm that was limited to 10,000 an order bought 2,000,000 in a second. A limit on its exposure spans all shards, must include open
orders, must have a bound under every fault, and may put nothing central on the order path.

## Decisions

The starting point was post-trade counting with a cap on each shard: the ledger sums the exposures at a settled epoch, cuts name the firms
over a limit, and a shard rejects any order above the cap. The options below were reasoned, not built, unless they have numbers.

| Question | Option | Verdict |
|---|---|---|
| What a count refers to | A settled epoch | A shard keeps changes for up to 100 epochs, the ledger 61 MB of absolute values, and the delay is four epochs |
| | **Its own log entry, which confirms the last report and produces the next** | Two generations of state, changes instead of absolute values, and a delay of two counts |
| Stale or lost counts | Rising numbers | A restore can lower the ledger's term, and a recovery can repeat a number with other content |
| | **The count names the report's digest; any mismatch starts again with full reports** | One rule covers leader changes, day closes, recoveries and restores |
| What shards learn | Only which firms are over a limit | The order that crosses the limit is accepted, however slowly the firm trades |
| | **The totals of the firms within one cap of a limit** | Orders two counts apart are decided as by a central counter (`CreditPropertiesTest`) |
| An order above the cap | Reject it | With a cap of L/16, a firm could send no order above 6% of its limit |
| | A cap of L | The bound is 65 L, and a burst did reach 19 L |
| | **`busy`, and the next count reserves it** | The bound stays, and one order can use the whole limit |
| Who gets a reservation | Every request counts | 64 simultaneous orders of L/10 would all be rejected |
| | **The ledger grants those that fit** | A grant that is never used holds credit for 2 s |
| FIX, HTTP and clients that do not retry | Show them `busy` | An ordinary large order would fail |
| | **The library repeats a shard's latest request** | It delays and reorders nothing else |
| A limit set during the day | Read the day's fills from the event log | Free without limits, but each command scans the day |
| | **Always sum each firm's fills, and scan the resting orders** | The cost is below |
| An auction price above a sell's valuation | Cancel the order at the uncross | A cap would then change auction prices |
| | **Count the excess at once, outside the bound** | The manual says so. A bust can raise a net exposure in the same way. |

## Cost

`ShardBenchmark` with `open` in `BuildComparison`, on two cores of a shared Xeon. Ratios are against the build before the feature, which took 836 to 922 ns for a request on one
replica; two copies of one build differed by 0.1%, and repeats of one comparison by 2%. For the limited runs, a temporary patch set the limits and logged a count with each seal.

| Step | No limit | All firms limited |
|---|---|---|
| Sums in groups of 64 fills; each fill changes both records; each changed firm is visited by two counts | 1.065 | 1.39 |
| Groups of 16,384; offsets deferred; one visit; large pages; a limited firm's sums only in its record | 1.079, 1.083, 1.058, 1.077 | 1.25 |
| **The buffer and the sums are preloaded** | 1.040 | 1.27 |
| For comparison: no sums at all, and the buffer alone | 0.98, 1.025 | |

The three replicas' state machines are about 28% of a request's CPU time, so this suggests 1% and 7% of the whole, against targets of nothing and 5%. It was not measured on a whole machine.

**Wrong guess: "larger groups remove the cost without limits."** The profile's share fell from 5.2% to 2.4%, but the time did not, because the stores to the larger buffer missed the cache
and were charged to other code.

Three runs on 16 CPUs with all firms limited had a settlement p99 of 33 to 62 s. A machine of that size does not warm up, 13 CPUs were pinned, and the ledger
nodes, followers too, got almost no CPU beside the compilers and the profiler. With a warm-up, fewer loops and 300,000 requests/s it was 133 ms. No run without limits was made for comparison.
The warm-up now sets and lifts limits, since a first limit would otherwise [deoptimize](../performance/deoptimization.md) the order path. Its gain was not measured.

## Tolerances

`LIMITED_FIRMS` in the `Shard` benchmark is `open` with limits and a count after each seal. On the Xeon a random cache miss cost about 30 ns even in a loop of loads, and a firm had three rounds of them
in each epoch: its order, the pass over the fills, and the count. One build's ratio in `BuildComparison` varied by 0.1 and more between runs, so each step was judged by the credit code's samples in one profile,
as a share of a request without it.

| Step | No limit | All firms limited |
|---|---|---|
| Before | About 2% | About 27% |
| Fills are read from the epoch's buffer; an order uses one aligned line | 3% | About 26% |
| The sums are preloaded sequentially, and the records in ascending order | 2% | 24% |
| **A count visits only the firms that have passed a step; the fills touch only the sums** | About 1.5% | 13% |

**Wrong guess: "a better layout makes exact reports cheap enough."** The second and third rows kept every report exact, and gained almost nothing. They are in no commit.
Deriving the reports from a log of changes on the leader alone was estimated to cost as much as the last row, and was not built.

The bound needed no change, because its proof uses only reported amounts. `credit.pml` now omits changes at random. Exact decisions needed more:

| Problem | Option | Verdict |
|---|---|---|
| The ledger's sum is off by up to L/64 | Accept that error | An order for exactly the remaining credit could be rejected |
| | Every count is exact while any firm is near a limit | In a real venue some firm always is |
| | **A count names the firms that must be exact** | It serves first totals, requests and `firm usage` alike |
| A request within the error of the limit | Publish an optimistic total, and wait for the retry | 500 ms instead of 250 |
| | **The shard repeats the request with the exact report** | One count more, only for such an order |
| A first total waits one count for exact sums | **Publishing starts two caps and two errors below the limit** | With 64 shards that is at 84% instead of 94%. A cap above L/3, the default below 12 shards, has no tolerance and gains nothing. |

The gain needs orders well below L/8192. A firm with larger ones, or above 84% of a limit, costs what it did before.

These are mean times of three alternating runs, against a build without any sums, which took 795 to 834 ns.

| Build | No limit | All firms limited |
|---|---|---|
| Before | 0.985, 0.972, 1.040 | 1.27, 1.34, 1.19 |
| After | 1.013, 1.021, 1.039 | 1.14, 1.24, 1.12 |

So the gain without limits is below what this resolves. On an EPYC with 32 cores, `scripts/measure-features` ran at 3M/s for 15 s with `ef317219`, in this order. All runs were verified.

| Mode | Steal, s | Ack p99, ms | Refused | Mean busy share of the matching loops |
|---|---|---|---|---|
| `plain` | 192 | 6,095 | 200,628 | 79% |
| `credit` | 51 | 3,588 | 0 | 80% |
| `credit` | 27 | 688 | 0 | 83% |
| `plain` | 31 | 94 | 0 | 75% |

The target of 5% is not shown. The two calm runs differ by 12% in busy time, but so do the ledger's followers by about 20%, which have no part in a count. Of the 13% that remain in the state machine, 4 are the order's
one cache miss, 3 the pass over the fills, and 6 the valuation and the updates. Only sharing that cache line with other state of the firm, such as its highest ID, would remove the miss.

## Checks

After the faults of a run, the simulator has each limited firm send one share more than its remaining credit, which must be rejected, and then exactly that credit, which must be accepted.
A rule for the orders during faults was dropped: stale totals and reservations make its sound form too weak to fail. 300 seeds passed, and the mutant `credit-rejected-within-limit` fails.

## Overshoot and refusals

`scripts/measure-features overshoot`, with 64 shards on 16 CPUs beside `open` at 300,000 requests/s with all firms limited. Each case has 12 firms, whose orders have a mean of L/200 and go to
instruments by Zipf 1.0. They do not retry a `busy` answer. A rejection is false if the order fits beside all that its firm got accepted.

| Cap | Demand | `credit_pending` | False rejections | Accepted, as a share of L |
|---|---|---|---|---|
| L | 0.5 L in 10 s | 0.00% | 0.00% | 50.0 to 50.0% |
| L | 0.9 L in 10 s | 0.00% | 0.00% | 90.0 to 90.0% |
| L | 1.25 L in 10 s | 0.00% | 0.00% | 100.0 to 103.1% |
| L | 2 L in 1 s | 0.00% | 0.00% | 119.4 to 140.8% |
| L | 20 L in 0.1 s | 0.00% | 0.00% | 1857.2 to 1906.6% |
| **L/16** | 0.5 L in 10 s | 0.00% | 0.00% | 50.0 to 50.0% |
| **L/16** | 0.9 L in 10 s | 0.00% | 0.00% | 90.0 to 90.0% |
| **L/16** | 1.25 L in 10 s | 0.00% | 0.00% | 100.4 to 104.0% |
| **L/16** | 2 L in 1 s | 0.15% | 0.00% | 112.5 to 136.5% |
| **L/16** | 20 L in 0.1 s | 70.92% | 0.00% | 397.9 to 404.6% |
| L/64 | 0.5 L in 10 s | 0.48% | 0.00% | 46.0 to 50.0% |
| L/64 | 0.9 L in 10 s | 0.36% | 0.00% | 84.6 to 90.0% |
| L/64 | 1.25 L in 10 s | 0.37% | 0.51% | 99.8 to 102.3% |
| L/64 | 2 L in 1 s | 6.03% | 6.28% | 98.6 to 116.4% |
| L/64 | 20 L in 0.1 s | 85.10% | 2.04% | 98.9 to 109.4% |
| L/256 | 0.5 L in 10 s | 1.40% | 0.00% | 41.4 to 50.0% |
| L/256 | 0.9 L in 10 s | 2.61% | 0.00% | 81.6 to 88.2% |
| L/256 | 1.25 L in 10 s | 3.08% | 2.05% | 98.9 to 100.8% |
| L/256 | 2 L in 1 s | 25.70% | 7.34% | 83.3 to 96.8% |
| L/256 | 20 L in 0.1 s | 92.41% | 0.11% | 53.5 to 89.4% |

This is one run, which was verified. The load's acknowledgement p99 was 209 ms and its settlement p99 342 ms, with the benchmark adding 2,400 instruments and sending its bursts meanwhile; the cause was not isolated.
An earlier run had 19 and 133 ms. Its client shared busy CPUs and bunched its orders, and with L/16 it reached 103%, 186% and 480% of the limit in the last three cases, without false rejections.
That run's verification failed, because the added firms traded with the load.
