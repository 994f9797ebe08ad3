# Slow callbacks for epochs and queries still starved the heartbeats

Found by an independent test of the Java client (a model). With 200 ms in `onEpochSettled`, or 20 ms in each of 2,000 query
callbacks, cancel-on-disconnect fired.

**Cause.** [The first fix](slow-listener-heartbeats.md) counted four kinds of received message, and not the calls of the application's code.

**Fix.** The count is taken before each call: for results, also those of a timeout, retries, reports, nets, epochs, progress,
queries, checkpoints and market events.

**A later find.** Another independent test (a model) used 1,000 orders for a misspelled symbol, whose results the client gives by itself. Those, and
every call that the client's thread takes from its queue, now count too.

**Test.** `SlowListenerTest.shouldSendHeartbeatsBetweenSlowQueryCallbacks`.

**Cost.** None beyond the first fix.
