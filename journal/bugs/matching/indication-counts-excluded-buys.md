# The indication showed prices that no end would give

**Found by** an independent test of auctions (a model). The read during an uncross was its lead.

**How it showed.** A market buy of 10^12 moved the indication from 100 at 20 to 110 at 5,000. The end cancelled it, and traded 100 at 20. The false price also extended the auction, and cancelled
another firm's market buy of 2,000,000, which was valid at the true price.

**Cause.** Only the uncross removed market buys that are too large, after it had decided on the extension. It removed all that were too large at the first price, which the largest had caused.

**Fix.** `AuctionPricer.computeOutcome` gives the indication and the largest market buy that takes part. Market data, the extension and the uncross of cluster version 6 all use it.
It excludes the largest buys until the next is valid at the resulting price. One pricing for each exclusion would let a firm stall the loop. An exclusion never raises the price, so a binary search finds the same result.

`auction list` and `GET /v1/instruments` could also read a book between two steps of its uncross. `CommandProposer` now answers such a read when the entry is complete.

**Tests.** `AuctionPriceTest` compares 1,500 random books with `NaiveAuction`, which excludes one quantity at a time. That test, three examples, the test of the extension and `UncrossReadTest` failed without the fixes.

**Cost.** If an auction's market buys together exceed 10^12 in value, each indication visits them, and sorts those that are too large. That was not measured.

**A lead that is no bug.** While the window of epochs is full, cancels do not update the published indication, because no epoch ends. A snapshot has the current one, and no auction ends until 50 epochs have been published again.
