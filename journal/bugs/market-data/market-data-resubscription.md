# A new market data subscription got trades of an ended one, and then a gap

**Found.** By an independent test of the Java client (a model): 68 gaps in 293 subscriptions that directly followed another.

**Cause.** The client filtered events only by its current set of instruments, so those in transit reached the new listener.

**Fix.** Before it adds an instrument, the client sends a heartbeat, and it ignores that instrument until the answer. The
gateway handles and answers in order, so no change of the protocol is needed.

**Tests.** `MarketDataTest`. It replaces an expected-to-fail case of `BookBuilderTest`: a builder cannot tell old trades from those
that rightly precede a snapshot.

**Cost.** One heartbeat for each shard with added instruments.

**Rejected.** Ignoring events until the next snapshot: the ended subscription's snapshot can be in transit too.
