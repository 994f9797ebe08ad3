# An auction above its reference price exceeds value and credit limits

**Open.** A fix was built and removed again, because it cancelled valid orders.

**Found by** a review of release 0.4.0 (a model), and left open by [the common valuation](order-valuation.md).

**Symptom.** With a limit of 100,000, a sell of 1,000 shares that was checked at the reference price of 100 trades at 200.

**Cause.** A sell and a market buy have no highest price, and the bids that raise the auction's price can come after them. Nothing checks them again.

## What was tried

In 22ea2519, `AuctionLimitCheck` visited each order that the end would fill above its limit price. The order then counted at the auction's price, or was cancelled, after which the price was determined again.
Credit came from the same ceilings and grants as for a new order. 76edb2f62 stopped an auction's timeout while another auction of the shard had the firm's reservation. No release has either commit.

| Option | Verdict at the time |
|---|---|
| Count the order at the highest possible price when it enters | There is none without volatility ranges, and an extended auction ends at any price |
| Revalue at each indication | A bid that is sent and cancelled would cancel other firms' sells |
| Cancel whatever exceeds the shard's cap | The cap is 1/128 of the limit, so orders that fit would be cancelled |
| Put off the end until a count decides | Built. Rising bids could prolong the wait for ever, so it cancelled the order after 50 epochs with counts. |
| Cancel all market buys that exceed at once | One firm's oversized buy would raise the price and cancel others' |
| Cancel one market buy at a time | Quadratic time. Built instead: those above half of the largest quantity, in at most 30 rounds at one price. |

## How it failed

An independent test of limits (a model) found five ways in which it cancelled an order that was within its limits. Three need no fault and no special setting. The causes are from reading the code.

| Case | Cause |
|---|---|
| Two market buys would trade for 72,600 at 110, under a gross limit of 100,000. Another firm's oversized buy first raises the price to 200. | The first buy kept its credit at 200 after the price had fallen, so the second did not fit |
| A sell has traded 900 at 90, and would trade 100 at 110: 92,000 under a value limit of 100,000 | The earlier fills counted at the auction's price. An order does not store its traded value. |
| Every 60 ms another firm sends a market buy worth 7.2% of its limit | The book stayed open during the wait, so some order always waited for a count. The timeout cancelled the latest ones. |
| Other shards are down for 9 s at the close, and a sell needs 96,000 of 100,000 | Counts [went on without those shards](../settlement/credit-counts-need-every-shard.md) and could neither grant nor refuse, but advanced the timeout |
| 40 firms with a low cap have sells in up to 41 auctions of one shard | An auction's timeout ran during each firm's turn, so the turns added up |

A limit that is exceeded is visible, and the operator can bust the trade. A valid order that misses the closing auction has no remedy. So both commits were reverted.

The check of value limits alone needs no count, but was not exact either. It had the second case, and it cancelled several market buys at one price, although the first cancellation could lower it for the others.

**Wrong guesses.** The timeout was taken for a safeguard that only an abuser would reach, and its test expected the cancellation of an order that fitted.
`NaiveVenue` and `check` had the engine's own formula for earlier fills, so they agreed with it. The simulator's `CreditChecker` checked that no fill exceeded a limit, but not that a cancelled order would have.

## What a right design needs

An order is cancelled only if, on a current count, it would exceed a limit at the price that the auction has with it and without the orders already cancelled. No timeout cancels one.

- The book stops changing at the end, so that the wait is finite. That is a new phase, which every interface must show.
- Credit that was taken at one price is returned when the price falls.
- Market buys are cancelled one at a time, with a price that is updated in less than linear time. `AuctionPricer` has [since gained that](sweeps-did-not-yield.md) for market buys, but not for cancelled sells.
- Each order stores its traded value, also in snapshots.
- One request reserves a firm's credit for all of a shard's auctions.
- While a shard is down, no count can decide some orders. The auction, and so the day close, must then wait, or the order must trade unchecked. That choice comes first.
- A checker requires of each cancellation that the order exceeded a limit.

**Tests.** `CreditBoundTest.shouldStayWithinTheLimitWhenAnAuctionEndsAboveItsReferencePrice` and `shouldStayWithinTheValueLimitWhenAnAuctionEndsAboveItsReferencePrice` are expected to fail.
`AuctionWithinLimitsTest` has the earlier fills and an order that no count decides. Both failed with the two commits.

## A bust

A firm buys 700 and sells 700 under a net limit of 500, in steps that each fit. The sell is then busted. The firm has bought 700 and sold nothing, whatever the venue does. Only three rules avoid that.

| Rule | What it breaks |
|---|---|
| Refuse the bust | Any fill of the open day can be busted. An erroneous trade would stand because of one side's limit, at the other side's cost. |
| Let no fill offset another until the day closes | The net limit becomes a gross limit |
| Bust other fills too | Firms lose valid trades |

So no fix exists. The bust counts at once on its shard, and with the next count the firm can add nothing to that exposure. A gross exposure only falls.
`TradeBusterTest.shouldKeepTheNetExposureWithinItsLimitWhenAnOffsettingFillIsBusted` is expected to fail.
