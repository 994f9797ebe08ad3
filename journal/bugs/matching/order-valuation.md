# Value limits and credit limits valued an order differently, and each wrongly

**Found by.** Independent tests of auctions and of credit limits (models), at release 0.4.0.

**Symptom.** With a value limit of 10,000, a sell of 10,000 shares at 0.01 was accepted in an auction and traded for 1,000,000. With volatility ranges, a credit limit
rejected a sell that would fill completely below the reference price, and a replace that lowered its value.

**Cause.** Each kind of limit had its own valuation. The value limit raised a sell's price only if it could trade at once, which is never so in an auction.
The credit limit took every crossing `day` order on an instrument with ranges to enter an auction, and ignored self-trade prevention for sells.

**Fix.** From cluster version 6, `OrderValuer` finds one price for both. Writing its table showed three more cases: a sell in an auction without a reference price counted at its limit price,
a market buy that a range stopped counted at the reference price although the offers were far above it, and the replace of a sell from before an auction jumped to the reference price.
An order that enters an auction now counts at the price at which it was checked.

**Test.** `OrderValuerTest` runs each case under both limits; ten of its 14 runs failed before. `NaiveVenue` has the rule for random orders, and `check` applies it to sells in auctions.

**Cost.** Not measured. A market buy's last price is found by bisection, so that a rejected order does not walk a deep book.

**Wrong guess.** The first version used the best opposite price for an order that a range stops. That ignored self-trade prevention, and took the wrong side for a buy. It now values the order as if there were no ranges.

**Open.** An auction can end above the price at which an order was checked, and a bust can raise a net exposure without any order; see [what was tried](limits-at-the-auction-price.md).
