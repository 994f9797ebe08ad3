# `GET /v1/instruments` showed outdated halts

Found by an independent test of HTTP and the command line (a model). While one shard was down, an instrument of another
was `trading` 300 ms after its halt.

**Cause.** `SharedResult` shared an unfinished read of any age, and that read waited 2 s for the failed shard. `GET
/v1/status` did the same.

**Fix.** A caller joins only a read that began in the last 200 ms. Metrics and health checks still run one read at a
time, because a stalled disk or loop would collect them without bound.

**Test.** `SharedResultTest`.

**Cost.** During an outage, reads overlap; at most five begin in a second for each route.
