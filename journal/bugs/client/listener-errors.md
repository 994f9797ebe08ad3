# A listener's `Error` skipped a report

**Found by** an independent test of the Java client (a model).

**Cause.** The client caught only `RuntimeException`. On a caller's own loop, an `Error` or a checked exception closed just
the connection, and the stream resumed after the report.

**Fix.** Any `Throwable` of a report or market data listener terminates the client.

**Test.** `ReportStreamTest.shouldTerminateWhenAListenerThrowsAnError` failed without the fix. **Cost:** none.
