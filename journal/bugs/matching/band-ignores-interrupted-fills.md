# A following band ignored the fills before a volatility auction

**Found by** an independent test of auctions (a model).

**How it showed.** An order filled at 40.50 and then started an auction, which ended without a trade. The band stayed around 40.00.

**Cause.** One flag said both that the band explains a cancelled remainder and that it follows the fills. The interruption cleared it for the first purpose. `NaiveVenue` had copied that rule.

**Fix.** From cluster version 6 on, every request with a fill moves the band by the same rule. Market data gets the moved band with the instrument's actual phase, which had been a constant.

**Tests.** `FollowingBandTest` failed without the fix. `NaiveVenue` now follows the manual, so `ShardStatePropertiesTest` covers random cases.

**Cost.** None.
