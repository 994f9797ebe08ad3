# An auction above its reference price exceeded value and credit limits

**Found by** a review of release 0.4.0 (a model), and left open by [the common valuation](order-valuation.md).

**Symptom.** With a limit of 100,000, a sell of 1,000 shares that was checked at the reference price of 100 traded at 200.

**Cause.** A sell and a market buy have no highest price, and the bids that raise the auction's price can come after them. Nothing checked them again.

**Fix.** From cluster version 6, `AuctionLimitCheck` visits each order that the end would fill above its limit price. The order then counts at the auction's price, or is cancelled, after which the price is determined again.
Credit comes from the same ceilings and grants as for a new order, so the proof of the bound is unchanged.

| Option | Verdict |
|---|---|
| Count the order at the highest possible price when it enters | There is none without volatility ranges, and an extended auction ends at any price |
| Revalue at each indication | A bid that is sent and cancelled would cancel other firms' sells |
| Cancel whatever exceeds the shard's cap | The cap is 1/128 of the limit, so orders that fit would be cancelled |
| **Put off the end until a count decides** | A few epochs. The wait ends after 50 epochs with counts, or rising bids could prolong it for ever. |
| Cancel all market buys that exceed at once | One firm's oversized buy would raise the price and cancel others' |
| Cancel one market buy at a time | Quadratic time. **Those above half of the largest quantity** need at most 30 rounds at one price. |

**Tests.** `AuctionLimitCheckTest` replaces two expected failures. `NaiveVenue` and `check` have the rule for value limits, and the simulator's `CreditChecker` no longer exempts auction fills from the bound.

**Cost.** While any firm has such a limit, an uncross visits those orders once more, and again after each round of cancellations. That was not timed. One firm's limit can change the auction's price, as its cancel could.
The indication does not anticipate that. An order that got its credit keeps it until the auction ends, also if the price then falls.

**Wrong guesses.** The first version asked for one sum for all of a firm's orders, and cancelled from the order at which the sum passed the limit. That cancelled a later order which fitted once an earlier one was gone.
It also cancelled a small market buy while a large one, which had raised the price, still waited for its count.

## A bust

A firm buys 700 and sells 700 under a net limit of 500, in steps that each fit. The sell is then busted. The firm has bought 700 and sold nothing, whatever the venue does. Only three rules avoid that.

| Rule | What it breaks |
|---|---|
| Refuse the bust | Any fill of the open day can be busted. An erroneous trade would stand because of one side's limit, at the other side's cost. |
| Let no fill offset another until the day closes | The net limit becomes a gross limit |
| Bust other fills too | Firms lose valid trades |

So no fix exists. The bust counts at once on its shard, and with the next count the firm can add nothing to that exposure. A gross exposure only falls.
`TradeBusterTest.shouldKeepTheNetExposureWithinItsLimitWhenAnOffsettingFillIsBusted` is expected to fail.
