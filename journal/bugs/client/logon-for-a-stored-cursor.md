# `subscribe` from a stored cursor left a working gateway

**Found by** an independent test of the Java client (a model).

**How it showed.** With the other gateway paused, `subscribe` took 4.1 s, and cancel-on-disconnect cancelled every order.

**Cause.** Only a logon carries the cursor's fill epoch. The client reconnected as after a failure, to the next gateway.

**Fix.** That logon, and the one that rewinds a stream, go to the same gateway.

**Test.** `ReportStreamTest.shouldStayOnItsGatewayWhenItSubscribesFromAStoredCursor` failed without the fix. My first
version only compared the gateway afterwards, and passed on the old code. **Cost:** none.
