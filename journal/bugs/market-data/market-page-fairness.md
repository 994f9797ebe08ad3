# Future market data positions delayed every reader

**Found** by an independent test of the Java client (a model). With 150 subscriptions at a future position, another
credential's first snapshot took 30.2 s.

**Cause.** All subscriptions shared one FIFO queue, which paused for 100 ms after each page without progress.

**Fix.** `MarketPageQueue` serves credentials round-robin, and defers only the subscription without progress.
**Test.** `FloodIsolationTest`. **Cost.** Such subscriptions ask more often, within their credential's rate.
