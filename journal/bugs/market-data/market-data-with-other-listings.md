# A false trade gap, and market data that ended with a corrected listing

An independent test of the Java client (a model) saw each once, and unit tests repeated them.

| Symptom | Cause | Fix |
|---|---|---|
| Against a gateway of 0.2.0, the new client called `onTradeGap` at an instrument's first trade | That release sends 0 where a snapshot now has its trade count | A snapshot's price says that it has a count |
| After a corrected listing, a subscription never got the symbol's events, even once it was added | The session dropped the ID, and nothing looked the symbol up again | `RivanneClient` does so at each change of the listing |

**Rejected.** Ignoring a count of 0, which would hide a gap after a subscription that precedes an instrument's first trade.

**Tests.** `BookBuilderTest.shouldNotReportAGapAfterASnapshotOfAnEarlierRelease` and
`ListingChangeTest.shouldResumeMarketDataForASymbolThatACorrectionHasMoved`.

**Cost.** None.
