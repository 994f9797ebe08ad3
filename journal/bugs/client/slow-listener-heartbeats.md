# A slow listener made cancel-on-disconnect fire

**Found.** By an independent test of the Java client (a model). A listener that took 0.5 ms for each of 120,000 reports lost its
orders to `no message for 3 s`.

**Cause.** One loop iteration delivers thousands of events, and heartbeats were written by a timer and flushed only after it.

**Fix.** Every fourth event reads the clock. If the tick is 50 ms late, each session of the group writes its due heartbeat and
flushes it at once.

**Tests.** `SlowListenerTest`.

**Cost.** One clock read for four events; not measured. Four calls of a listener must together stay under about 2.4 s.
