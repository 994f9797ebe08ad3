# A tick change overtook an earlier split

**Found by** the independent tests of auctions and of credit limits (models).

**How it showed.** An instrument closed at 0.0249. A split of 1:100 and then a tick size of 0.01, both for the next day, gave the reference price 2.00 instead of 2.49, and a band that rejected the true price.

**Cause.** The close started all due changes in one pass. A split only halts the instrument there, and scales the prices in a later entry. So the tick change rounded them first.
By reading, two splits of different days that both waited were booked in the order of their commands, not of their days.

**Fix.** From cluster version 6 on, every due change becomes `adjusting`. Each instrument's adjusting changes apply by day and then by command, up to its next split, whose booking continues with the rest.

**The option that lost** left the later changes `scheduled`. They could then be withdrawn after their day had begun, and their command would have returned before they applied.

**Tests.** `InstrumentChangesTest` compares 200 random sequences, booked at random times, with the prices of a plain loop. That test and two examples failed without the fix.
The simulated operator had at most one change pending. It now puts a split before 30% of them, and `ChangeChecker` checks their order.

**Cost.** A change behind a split takes effect a few epochs later, while the instrument is halted anyway.
