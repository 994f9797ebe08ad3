# The range check ignored busts in the closing price

Seed 42002027 reported a continuous fill at 10.02, outside a dynamic range of 0.2% around both the operator's 9.98 and the last trade's 9.99.

The venue was right. Both trades of day 3 were busted, so that day closed at the previous close, 10.02, and the close fell between the operator's command and the fill.
`AuctionChecker` took a close's price to be the last trade's, or that of any earlier closing auction.

**Wrong guess:** a split or tick change, because they were new in the simulation. The instrument had none. But the checker had that gap too: a day without trades closes at the scaled previous close.

**The rule:** `ClosingPrices` derives the latest close from the fills, busts, changes and calendar. It replaces the set of all earlier closing auction prices, so a stale one no longer explains a fill.
Accepting every earlier trade's price would have been shorter, and would have left the check almost unable to fail.
