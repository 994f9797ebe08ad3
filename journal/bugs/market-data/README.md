# Bugs: market data

- [Market data skipped archived trades silently](archived-public-trades.md)
- [An instrument that was added again got the trades of an outage](market-data-added-again.md)
- [An unopened instrument stopped its shard's market data](market-data-of-an-unopened-instrument.md)
- [A new market data subscription got trades of an ended one, and then a gap](market-data-resubscription.md)
- [A false trade gap, and market data that ended with a corrected listing](market-data-with-other-listings.md)
- [Future market data positions delayed every reader](market-page-fairness.md)
