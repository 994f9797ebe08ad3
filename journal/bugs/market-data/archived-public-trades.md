# Market data skipped archived trades silently

**Found by.** Review of loosened checks (a model).

**Symptom.** A subscriber whose missed trades were archived continued after them. Only a later trade's sequence could
show that.

**Cause.** No event stated how many trades an instrument has had.

**Fix.** A snapshot's start carries the last trade's sequence in a field that was 0, and the Java client calls
`onTradeGap`, which logs a warning by default. Ending the session would also end its trading, and older clients cannot
decode a new kind of event.

**Tests.** `BookBuilderTest`. `MarketDataChecker` now permits only announced gaps.

**Cost.** None.
